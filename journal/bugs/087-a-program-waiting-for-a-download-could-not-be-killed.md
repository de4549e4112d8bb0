# A program that waited for a download could not be killed

**Found by** a model testing field use.

**How it showed.** It stayed in state D for minutes after SIGKILL.

**Cause.** The kernel waits for the answer to a request that it has sent, and the mount honoured interrupts only for locks.

**Fix.** After an interrupt the mount watches the thread of an unanswered open or read, and answers `EINTR` once a fatal signal is pending. It has to watch, since the kernel reports only the first signal. A handle that is opened too late is released.

**Tried, and left.** Answering every interrupt would give Go programs and shells `EINTR` from a disk. A write that has to fetch the rest of its page still waits for that one block.

**Cost.** A map entry for each open and read.

**Test.** `TestAProgramThatWaitsForADownloadCanBeKilled` in `test/kernel`.
