# A parent's look at a held file held its workers' saves

**Who found it:** a model running the independent check, minutes after the rule for what is made from held files had come in. No release had it.

**How it showed:** fsynced saves were held as "made from a file that is held", and `wait` returned without them: 22 of 877 in one run of 40 s.

**Cause:** the rule counted every program that writes the writer's pipe as its producer. A parent that only hands out jobs through a pipe, and happens to read a held file, was one.

**Fix:** as for a producer's errors, a parent that still has the pipe open at the close does not count.

**Cost:** a parent that pipes a held file to a worker, and keeps the pipe open, gets that save held only if it has the same bytes.

**Test:** `TestAParentsHeldInputCountsOnlyIfItEndedTheInput`, which failed before.
