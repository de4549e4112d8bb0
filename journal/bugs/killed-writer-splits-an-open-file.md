# A killed writer parted other programs from their file

**Found by** a model testing the device client.

**How it showed.** An LMDB server lost commits after a tool was killed in mid-commit. Programs that took turns by `flock` ended with a conflict copy on one device.

**Cause.** Taking a torn draft back gives the name a new inode. A program that had the file open, and had not written yet, kept the old one.

**Fix.** A file that another program has open for writing is held, never torn, and `discard` refuses it. LMDB's plain writes leave a whole file at every moment, so they count as journaled: the next program to use the database releases it.

**Tried and dropped.** Taking the draft back within the same inode. A waiter gets an `fcntl` lock at the dying program's FLUSH, before the release that we judge by, so it may have read the torn bytes, and would then save a mix of both states.

**Cost.** The `flock` case needs `accept`, as the killed writer's bytes are in the file. Its script expects them to be taken back, and so still fails; no line is lost, and there is no conflict copy.

**Test.** `TestAKilledWriterDoesNotPartAnotherFromItsFile` and `TestLMDBGoesOnSyncingAfterAWriterIsKilled`.

## A reader did not release LMDB

**Found by** a model checking the manual, which says that the next program to open and close the database releases it.

**Cause.** A draft is judged again only when a handle that could write to it ends, and a reader opens the data read-only.

**Fix.** Even a reader opens the lock table for writing, so its close has the held draft judged again. It costs nothing.

**Test.** `TestAReaderReleasesLMDBAfterItsWriterIsKilled`, `TestReadingLMDBChangesNothing`.
