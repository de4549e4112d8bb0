# An older revision showed again after a full disk and a restored index

**Found by** the seeded test of lost indexes, with seed 500244.

**How it showed.** A revision arrived, a disk that copies on write filled before the index was synced, a program read the revision, and the index was put back from a backup. The old revision showed again.

**Cause.** Only a successful sync moved the witness, and that is a write.

**Fix.** When the index cannot be synced while it holds changes by sync, the client syncs the whole disk and renames the marker `files.current` to a name that holds the index's position. A rename needs no room. A start takes that name as one more witness, so it finds the rollback and rebuilds.

**Tried, and left.** An earlier attempt wrote the witness in place, which such a disk refuses. After a power cut on a healthy disk a device still goes back by up to its last second, until it connects. Ending that needs an fsync before each arrival is shown, and was not tried.

**Cost.** One more name in the state directory while the disk is full. The previous release ignores it.

**Test.** `TestAnIndexFromABackupIsFoundOutThoughTheDiskWasFull`, and `TestRandomLossesOfTheIndexShowNothingOld -seed 500244`.
