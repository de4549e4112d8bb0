# An exception beside a thread pool published the stump

**Found by** a model testing the fixes to finished saves.

**How it showed.** Python closed half a file, joined its workers for 0.2 s, and exited with 1.

**Cause.** Any sleep of the main thread for 2 ms counted as rest.

**Fix.** An interpreter's wait on a futex is no rest.

**Cost.** A save with no fsync waits up to 2 s if its interpreter's main thread waits for another thread, unless the program moves on to another file. One that takes longer to join still looks finished.

**Test.** "an exception beside a thread" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.

**Past 2 s** the save is [marked](../late-endings.md). A main thread that joins its workers on the way out sleeps on the same kind of futex as one that has saved and waits for its next
result, with the same handlers and descriptors. Its traceback is no sign either, since healthy programs log. Only the exit tells them apart, and waiting for that would never send a threaded server's saves.
