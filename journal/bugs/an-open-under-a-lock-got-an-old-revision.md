# An open under a lock got an old revision

- **Who found it:** a model that tested the device's core, with one device 300 ms from its gateway.
- **How it showed:** from its second turn at a listed file, that device took the lock, read the old revision, and made a conflict copy.
- **Cause:** an inode that the kernel had once looked up after `ESTALE` was never refused so again, though taking the lock had brought a newer one.
- **Fix:** such an open is always refused. The first try takes the lock, so the kernel's second finds the newest revision.
- **Test:** `TestAnOpenUnderALockNeverGetsAnOldRevision`.
