# A container's database left in mid-transaction

- **Who found it:** a tester, a model, with a database on a container's own tmpfs.
- **Cause:** the client looks for a hot journal beside the copier's source, but only among its own mounts.
- **Fix:** otherwise it looks beneath the copier's root. It opens that and the copier's mount namespace during the write, since the container may end before the look.
- **Rejected:** marking each database whose source cannot be inspected, which is every healthy copy from a container too.
- **Left:** a source on FUSE, as under `fuse-overlayfs`, which could lead back to the client's own mount.
- **Test:** `TestADatabaseInMidTransactionIsHeldFromAContainersOwnDisk`. `TestADatabaseInMidTransactionIsHeldFromAnotherFUSEMount` is marked.
