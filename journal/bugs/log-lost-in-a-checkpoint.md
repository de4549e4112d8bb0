# A kill or a power cut in a checkpoint took back the commits of a WAL database

**Found by** a model testing the device client.

**How it showed.** 100 fsynced rows were gone, and the program went on with the old database.

**Cause.** After a kill the log counted as applied, so the draft was torn and the log dropped. After a power cut the broken draft took its sound log to quarantine. A broken `-shm` also marked its database as beyond recovery.

**Fix.** A database is held and not torn. If its draft is broken, a log that has never been started again stays: with the last save it is the whole database. Only a journal's loss bears on recovery.

**Cost.** One look for a log beside each file as its edit begins.

**The second fix.** A log that an earlier run had started again and kept (`persist_wal`) still went to quarantine. A draft now notes the log's header as it begins, and the log stays if that has not changed (`TestAPowerCutInACheckpointKeepsALogThatWasLastStartedBeforeIt`). Comparing frames with the last save was rejected: a page that is changed and changed back would pass.

**Test.** `TestAPowerCutInACheckpointKeepsTheLog` and `TestAKilledProgramKeepsCommitsThatItNeverSynced`.
