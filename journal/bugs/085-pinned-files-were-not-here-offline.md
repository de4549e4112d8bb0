# Pinned and locked files were not here offline

**Found by** models testing a device's integrity, names and field use.

**How it showed.** A file on demand that was moved into a pinned directory, evicted while it was being filled, or locked, gave `EIO` offline.

**Cause.** Nothing asked again what is kept after a move. A fill that ended called the file whole although its first blocks had been evicted. `lock` waited only until the file was shown.

**Fix.** Every change to an entry passes `reviewKeep`. A fill fails if the body was evicted beneath it. A person's lock pins its file, and `lock` waits for the bytes.

**Cost.** A move that changes what is kept costs a walk of the files on demand. `lock` takes as long as the download.

**Test.** `TestWhatIsKeptFollowsAMove`, `TestAFileThatIsEvictedWhileItIsFilledIsNotWhole` and `TestALockFetchesAFileOnDemand`.
