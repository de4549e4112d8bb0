# A failing check's log was held behind tee

**Found by** a model testing the fixes to finished saves.

**How it showed.** `./check | tee t.log` was held, though `./check >t.log` synced.

**Cause.** The name counted for a writer's failure, and not for a producer's.

**Fix.** It counts for both.

**Cost.** None.

**Test.** "a log by name goes through tee" in `TestJudge`.
