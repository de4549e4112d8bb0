# A killed writer was published if it had synced and closed a duplicate

**Found by** a model testing a device's integrity.

**How it showed.** Python's `mmap` keeps a duplicate descriptor. Killed between two windows, or if the client was, the half-converted file went to everyone. So did `{ dd conv=fsync; …; } >f`.

**Cause.** Any close of a synced draft marked it as finished for good, though FUSE reports each descriptor's close and the file lived on.

**Fix.** The mark is taken back if a program later dies or fails with the file open, if no release follows within 500 ms, or if the draft is held (`files/marks.go`).

**Cost.** A new field in the index, `Draft.unmarked`. If the client itself is killed within 500 ms of such a close, the mark still stands: until the release, nothing tells it from the last close, which must survive a crash.

**Test.** `TestNoByteOfAnUnfinishedSaveIsInARevision`, and "killed after its child's fsync" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
