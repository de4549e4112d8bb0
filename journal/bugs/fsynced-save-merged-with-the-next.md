# An fsynced save was lost with the next one, while an idle program had the file open

**Found by** a model testing the client with a Python process pool.

**How it showed.** A job fsynced and closed a checkpoint, and `wait` exited 0. The next checkpoint was cut off, and the first was in no revision and not in quarantine. A marker also showed before it.
The same befell a whole save of a file that a logger had written to and kept open.

**Cause.** A save was sealed only at the release of the last handle that had written. The pool's workers had inherited the descriptor, so none came, and the next save emptied the same draft.

**Fix.** A draft that a close has marked is sealed once no author has it open. That is asked before any later open for writing, change of a name or command, and after 500 ms. And emptying a file
dismisses its other writers, since nothing of theirs is left. If they write again, that begins another save.

**Cost.** A listing of `/proc/PID/fdinfo` when such a call comes between a marked close and its release. Emptying a log that a program has open now sends the empty file.
A save with no fsync, or by a hidden program, still counts as open until the children have gone.

**Test.** `TestAnFsyncedSaveLeavesThoughIdleChildrenKeepItOpen`, `TestAWholeSaveLeavesThoughAnEarlierWriterKeepsTheFileOpen`.
