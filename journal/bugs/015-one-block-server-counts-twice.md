# One block server at two addresses counted as two copies

**Found by** a model testing the storage servers, and by one reviewing their code.

**How it showed.** A replacement took over a dead server's address, or an administrator gave one machine two names. With that one server running, a save was acknowledged, and was lost with its disk.

**Cause.** The block client dialled by address and checked only the role in the certificate. Raft's links and backups each had a check of the name of their own.

**Fix.** `rpc.Dialer.To` accepts only the named server. The block client keys its peers by name and address. The survey behind `cluster status` uses it too, so the mistake shows there, and the two private checks are gone.

**Cost.** None.

**Test.** `TestOneServerAtTwoAddressesIsOneCopy`.
