# A recovery brought back a lock that had been released

- **Found by:** A model testing the operator's tools.
- **Showed as:** Ana unlocked a file, and Ben locked it and saved. `cluster recover` went on from a server that had missed this. Ana held the lock again, and Ben's save, sent again, became a conflict copy.
- **Cause:** A restore ends every lock for this reason, and a recovery did not.
- **Fix:** The first command after a recovery ends the shard's locks, and tells the members. Every command now carries the era, where only commits did. Otherwise a lock that was taken before the first commit would have ended too.
- **Also:** A device could take its snapshot before that commit, find no fork, and report the recovery as [a rollback](every-server-rolled-back.md). It now reports nothing after any recovery that it has been told of.
- **Cost:** A recovery that lost nothing ends its shards' locks too. One more field in a command of format 5, without which earlier logs replay as they did.
- **Tests:** `TestARecoveryBringsBackNoLockThatWasReleased` in `test/backup`, and `TestARecoveryEndsEveryLockOnce`.
