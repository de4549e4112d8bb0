# Restarting every metadata server lost the count towards a mass change

**Found by** a model testing the console.

**Cause.** The counts are in memory, so that they cost a commit nothing.

**Fix.** A replica notes, as it opens, how far each folder with recent news had got. Once it leads, it counts those folders' last ten to twenty minutes from their logs, resting as long as it reads.
In format 5 a log entry says whether a program such as git made it, since those do not count.

**Cost.** A scan of a shard's folders at each start. An alarm that was cleared just before the restart takes that device's counts in that folder with it, up to the recount.

**Test.** `TestAMassChangeIsCountedAcrossARestartOfEveryServer`.
