# The kind of a hidden program's fcntl lock was guessed

FUSE does not say whether a lock is a process's or an open file's, and `/proc` says only to one who may trace the program.

| How it showed | Fix |
|---|---|
| Locks of open files got EDEADLK | A circle is a deadlock only if each owner is known to be a process: by `/proc`, by a FLUSH that named the same owner, or because it came through two handles |
| A process's read lock outlived it, while a child had the descriptor | Such a program's read-only descriptors send FLUSH. The core does not hear of it |

**Cost.** Opening and closing a file for reading takes such a program 33 µs, and took 21. Those are medians of 100 batches of 200, three runs each (34, 33, 32 and 20, 21, 21), on a busy machine. Other programs pay one read of `/proc` each.

**Left.** Hidden processes that deadlock within one file, each through one descriptor, wait unless both have closed some file on the mount.

**Tests.** Under `-as-user`: `TestLocksOfOpenFilesAreInNoDeadlock`, which used to race a timer of one second, `TestADeadlockWithinOneFileIsRefused` and `TestAChildKeepsOnlyTheReadLocksOfOpenFiles`.

**Weighed, and not built.** Breaking a circle that has stood for some seconds among programs of one thread. `TestLocksOfOpenFilesAreInNoDeadlock` has its healthy twin, where a signal's handler lets go at any later time.
`conceded/hidden-programs-deadlock-for-ever` is marked.
