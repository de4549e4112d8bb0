# A recovery that lost nothing brought back purged files

**Found by** a model testing the fix for [lost work and expiry](023-restore-and-expiry-erase-work.md), which caused it.

**How it showed.** A laptop was off during a `cluster recover`. A colleague then deleted one of its files, and history was dropped. On its return the laptop sent the file again. A restore did the same.

**Cause.** The servers could not say how far a restore or recovery had kept a log, once that had expired. So the device guessed, by the restore's number and by comparing times with the recovery's.

**Fix.** A shard knows the id of its last fork: the restore's number, or the era of its Raft log, which commits now carry. A folder's first revision after that records the fork and its position, and names it, so devices learn of it in the log.
A snapshot lists them all. Two histories part after the first fork that only one has (`safe.Parting`). A device whose position is before that has lost nothing, and its own work from before that is not sent again once it has expired.
The comparison of times (`Survived`) is gone.

**Kept.** A restore by the last release records no fork, so its number still makes an expired position count as lost. `Contradicts` is for disks that all went back together.

**Left.** A device that did lose something also quarantines the files that were deleted and expired meanwhile, since its index has no position for a settled file.

**Cost.** Shard format 5, and about 20 bytes for each folder and fork. A restored shard has that format at once.

**Tests.** `TestWhatARestoreKeptDoesNotComeBackOnceItIsDeletedAndExpired`, `TestAFolderRecordsWhereEachRecoveryWentOn`, and `purge-after-a-recover-that-lost-nothing-is-undone.py`.
