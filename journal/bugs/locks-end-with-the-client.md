# Locks on directories, and hidden programs' locks, ended with the client

**How it showed.** After a restart a second `flock jobs COMMAND` ran beside the first. So it did for a file, if its holder was hidden from the client, as a desktop's programs may all be.

| | Cause | Fix |
|---|---|---|
| A directory | The kernel keeps that lock, on the dead mount's inode | `/proc/locks` still lists it, for hidden holders too. The next client takes the same lock on its own mount, and lets go when that line has gone |
| A hidden holder | Its descriptors cannot be seen, and that counted as closed | Doubt keeps the lock: while the file's opener or a process from it runs, and the dead mount exists. An opener that asks again is taken to have closed |

Nobody may get in first. Until those locks are taken the root's attributes are not cached, and only the client is told them. Without that, a program that spun on the path won.
In a container `/proc/locks` omits a lock whose taker has ended, as `flock 9` has, so descriptors' `fdinfo` is read there too.

**Rejected.** [Keeping the connection](../kept-connection.md) was the expected fix, but a clean stop must unmount, and that ends a directory's lock all the same.
Keeping a hidden holder's lock while its *session* lives would shut a script out of its own next job.

**Cost.** A start with a locked directory walks the tree, nearest first, until it finds that inode. Such a lock ends up to 200 ms late.
A hidden program that closes its dead descriptor and carries on now keeps others out until it ends or locks the file again. That had been rejected before, and is the safer of the two errors.

**Left.** A hidden daemon that was handed the descriptor, and has started a session of its own, loses its lock once the opener has gone. In a container, so does a hidden shell's `flock 9` on a directory.
A hidden program that locks a file twice, to exclude its own threads, gets the second lock after a restart.

**Tests.** `TestALockOnADirectoryOutlastsTheClient`, `TestNobodyGetsALockedDirectoryAsTheClientStarts`, `TestALockOnAWholeFileOutlastsTheClient`, `TestAJobsLockEndsWithItThoughItsScriptGoesOn`,
`TestAProgramTakesItsOwnLockAgainAfterARestart`, and `TestADaemonKeepsItsLockThroughARestart`, which is marked to fail under `-as-user`.
