# Locks on directories, and hidden programs' locks, ended with the client

**How it showed.** After a restart a second `flock jobs COMMAND` ran beside the first. So it did for a file, if its holder was hidden from the client, as a desktop's programs may all be.

| | Cause | Fix |
|---|---|---|
| A directory | The kernel keeps that lock, on the dead mount's inode | `/proc/locks` still lists it, for hidden holders too. The next client takes the same lock on its own mount, and lets go when that line has gone |
| A hidden holder | Its descriptors cannot be seen, and that counted as closed | The lock is kept while the file's opener has as many descriptors as when it took it, and the dead mount exists. Linux 6.2 and later show that number for any process. An opener that asks again is taken to have closed |

Nobody may get in first. Until those locks are taken the root's attributes are not cached, and only the client is told them. Without that, a program that spun on the path won.
In a container `/proc/locks` omits a lock whose taker has ended, as `flock 9` has, so descriptors' `fdinfo` is read there too.

**Rejected.** [Keeping the connection](../kept-connection.md) was the expected fix, but a clean stop must unmount, and that ends a directory's lock all the same.
Keeping a hidden holder's lock while its *session* lives would shut a script out of its own next job.

**Cost.** A start with a locked directory walks the tree, nearest first, until it finds that inode. Such a lock ends up to 200 ms late.

**Tried and undone.** Keeping a hidden holder's lock while it, or any process from it, runs. A program that closed its file and lived on kept everyone out, and so did a helper that never had the file.
The last release freed both locks, so doubt now falls that way. For the same reason the count must be equal, not merely as high.

**Now exact.** A count cannot tell which descriptor went, nor follow one to a daemon. The rejection above was wrong for files: a mount that is detached without force
still tells of each close. So [a keeper](../kept-connection.md) holds the connection. A client that takes it over puts the locks back under their handles. One that cannot asks the keeper, which first catches up with the kernel.

**Where no keeper saw the end,** because the guard was killed too or the client crashed before Linux 6.9, the count used to decide, and one more open descriptor let a second holder in.
Now that this is rare, doubt falls the safe way: a hidden opener keeps its lock until it ends, asks again, or nothing uses the dead mount. That can cost time, and no longer a right answer.

**A limit.** In those cases, and after a client of the fifth release, these two look the same, and both locks end:

| A hidden program locks a file, starts a daemon and ends | The daemon |
|---|---|
| It hands on the descriptor | Has the lock |
| It does not | Only has its working directory in the dead mount |

Holding both would let any long-lived helper keep a lock for ever. Where the connection is not taken over, a hidden shell's `flock 9` on a directory is lost in a container.

**Tests.** `TestALockOnADirectoryOutlastsTheClient`, `TestNobodyGetsALockedDirectoryAsTheClientStarts`, `TestALockOnAWholeFileOutlastsTheClient`, `TestAJobsLockEndsWithItThoughItsScriptGoesOn`,
`TestAProgramTakesItsOwnLockAgainAfterARestart`, `TestADaemonKeepsItsLockThroughARestart` and `TestOtherDescriptorsDoNotBearOnALockAfterARestart`. The last two failed under `-as-user`, as did `TestALockOutlastsAClientThatIsKilledWithItsGuard`.
