# Reading a locked file that did not fit filled the disk for good

**Found by** a model testing the fix of [085](085-pinned-files-were-not-here-offline.md).

**How it showed.** After `lock` and a read of a file larger than the disk, no byte was free, every save failed, and `evict` freed nothing. If only the file's new revision did not fit, `lock` hung.

**Cause.** A lock counted as a pin, so what reads had fetched could not be evicted although the file could never be whole. `lock` waited for the revision to catch up before it looked at why its download had failed.

**Fix.** A lock, and later a pin too, forbids eviction only of a file that is whole or whose rest fits (`keepsBytes`). `keepOf` is unchanged, so the file is still asked for. `lock` fails once the download is refused for lack of room, and the lock stays taken, as for a new file.

**Cost.** A `statfs` and an `lstat` when a locked, partial file is considered for eviction.

**Test.** `TestAPinKeepsOnlyWhatIsWholeOrFits`, `TestALockKeepsOnlyWhatIsWholeOrFits` and `TestALockDoesNotWaitForARevisionThatDoesNotFit`.
