# Deleting a damaged file while it was sealed crashed the client

**Found by** a model testing a device's integrity.

**How it showed.** `vouch accept` of a large held file with a rotten page, and `rm` of it meanwhile, ended the mount with an index out of range.

**Cause.** Sealing runs with the core unlocked. When it failed, `setAside` took the first name of a node that had none left.

**Fix.** `setAside` leaves a nameless node alone, whoever calls it. Its draft goes with its last handle, as any deleted file's does.

**Cost.** None.

**Test.** `TestADamagedFileMayBeDeletedWhileItIsSealed`.
