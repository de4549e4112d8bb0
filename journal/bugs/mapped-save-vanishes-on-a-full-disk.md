# A save through a mapping vanished in silence on a full disk

**Found by** a model testing the client with an artist's programs.

**How it showed.** With less room than a small file takes, `mmap`, the stores, `munmap` and `close` all succeeded. The old bytes were back, and `status` and quarantine were empty.

**Cause.** A small file's draft begins as a copy of it. When that failed there was no draft to call torn, and the error was left to the program. But the kernel writes mapped pages by itself, and
gives their error to one later call, which in Python is a close whose result is ignored.

**Fix.** `status` says that the stores are lost. The bytes cannot be kept, since the disk has no room, and a file system in user space cannot refuse a store as a disk does with `SIGBUS`.

**Cost.** None. At first the notice ended with the client. It now goes to `undone.txt` once the disk has room (`TestLostStoresThroughAMappingAreNamedAfterARestart`).

**Test.** `TestStoresThroughAMappingThatAFullDiskCannotTakeAreReported`.
