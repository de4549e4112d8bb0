# Locks between programs ended silently, outlasted their process, or met a false deadlock

**Found by** a model comparing 29 lock scenarios on a disk and on the mount.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart of the client, a second `flock job COMMAND` ran beside the first | The table was only in the client's memory, and such a holder never uses its descriptor again | Each lock on a whole file has an empty file in shared memory. The next client keeps the lock while a process of the holder's session has the dead descriptor open |
| A process's read lock stayed after it had died, while a child had the descriptor | Read-only descriptors send no FLUSH | Whoever is refused or waits has the holder's descriptors looked at |
| Locks of open file descriptions got EDEADLK | FUSE does not say which kind a lock is | `/proc/TID/syscall` does, while the thread waits for the answer |

**Rejected.** A FLUSH for every read-only close would be exact for hidden programs too. It costs a round trip for each file that is read, and lets a reader's close consume a writer's error. Keeping locks on some bytes across a restart would keep everyone out of a database until its old program exits, and that program is told by its next write anyway.

**Left.** All three needed `/proc`, so a hidden program kept the old faults. Keeping its lock for as long as its process lives was rejected then: a program that closes its dead descriptor and carries on would shut everyone out. [Two](locks-end-with-the-client.md) [later](lock-kind-is-guessed.md) entries take those up, and locks on directories. An inherited lock does not follow a colleague's later revision.

**Cost.** A file is made and removed in shared memory for each lock on a whole file. The first read lock through a read-only descriptor reads `/proc`. A waiter wakes five times a second. A program that keeps its dead descriptor after unlocking, which fails, keeps the lock.

**Tests.** `TestALockOnAWholeFileOutlastsTheClient`, `TestAShellKeepsItsFlockThroughARestart`, `TestAChildKeepsOnlyTheReadLocksOfOpenFiles`, `TestLocksOfOpenFilesAreInNoDeadlock` (`test/apps`).
