# Samba on top of a mount published half files

**How it showed.** A client vanished in mid-overwrite, and colleagues got 24 of 48 MiB. Two users of one share overwrote each other in silence.

**Cause.** `smbd` closes a lost client's files and exits with 0, and nothing tells its users apart.

**Fix.** The mount refuses its changes, and `status` says why. It goes by the thread's name, which needs no rights. Holding its saves instead would have told their authors, who see no `status`, that all was well.

**Test.** `TestSambaMayOnlyRead`, with a stand-in. With Samba 4.17 and `smbclient`, listing and getting worked, and put, rename, delete and mkdir got `NT_STATUS_ACCESS_DENIED`.

**Not covered.** Other file servers on top of a mount, such as `ksmbd` and NFS, were not tried.
