# `fsck` and `gc` waited for ever for a shard with no leader

**Found by** a model reading the administrator's commands.

**Cause.** They may rightly take days, so they have no deadline, and a metadata call retries until its deadline. Only their first call had a limit.

**Fix.** Each of their calls gives up once it has found no leader for 30 s, and the command exits 1 with the group's number and its servers' reason. A call that a leader is working on still has no limit.

**Test.** `TestACheckWithNoDeadlineGivesUpOnAGroupWithNoLeader`.
