# Restarting every metadata server lost the count towards a mass change

**Found by** a model testing the console.

**Cause.** The counts are in memory, so that they cost a commit nothing.

**Fix.** A replica notes, as it opens, how far each folder with recent news had got. Once it leads, it counts those folders' last ten to twenty minutes from their logs, resting as long as it reads.
In format 5 a log entry says whether a program such as git made it, since those do not count.

A model testing that fix found a false alarm after a checkout that removed 1,300 directories. Their removals carry no mark, and the recount judged each entry alone where the live count judges the commit. Both now [leave out the directories](a-few-copies-hid-a-mass-deletion.md) of such a commit.

**Cost.** A checkout in the twenty minutes before an upgrade from format 4 has no marks, and can raise an alarm. A scan of a shard's folders at each start. An alarm that was cleared just before the restart takes that device's counts in that folder with it, up to the recount.

**Tests.** `TestAMassChangeIsCountedAcrossARestartOfEveryServer`, `TestARecountLeavesOutOnlyWhatIsKeptElsewhere`.
