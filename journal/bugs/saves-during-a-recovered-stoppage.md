# After `recover`, saves made during the stoppage lost to their own older versions

**Found by** a model testing the operator's tools.

**How it showed.** One person's newest save became a conflict copy, and another went to quarantine as "no such directory".

**Cause.** A device holds its queue until it knows what was lost only when the restore's number in its grants changes, and a recovery drew none. Its queued ops reached the shard first, with parents that the shard had lost.

**Fix.** `recover` restarts the control group first, draws a number there, waits until every gateway has heard or lost its lease, and only then restarts the shards. Interrupted anywhere, it can be run again.

**Failed first.** That alone changed nothing: the commit had passed the gateway's check as the servers died, and was still being retried when the shard returned. A gateway now checks just before it proposes, and withdraws its proposals when its lease lapses or everything has changed. That also keeps a revoked device's commit from landing late.

**What it broke.** Under a new number a device takes an expired position for lost. So a recovery that lost nothing brought back files that had been purged while a device was away. Grants now list the recoveries' times, and a snapshot says how far its log has expired, and when. A position counts as kept if the present history has one as late that was committed before the first recovery that the device missed. Without such a sign it still counts as lost, which errs towards keeping files.

**Cost.** `recover` takes six seconds longer, and makes every device check each folder's history. Control format 3.

**Test.** `TestSavesMadeDuringAStoppageFollowThoseThatItsRecoveryLost`, `TestARecoveryThatLosesNothingBringsNoPurgedFileBack`.
