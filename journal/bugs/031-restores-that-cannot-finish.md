# A third restore shut devices out, and an interrupted `restore open` could not be finished

**Found by** a model testing the operator's tools.

## The third restore

**How it showed.** Restore, back up, restore from that, then go back to the first backup. Devices refused the new gateways as removed.

**Cause.** A restore's number was the time in seconds, or the lost map's version plus 2^20 if that was more. After one restore the version is the time, so the second's number was 12 days ahead, and the third's was behind it.

**Fix.** The time counts in microseconds, so the margin is one second. The epoch's shift shrinks to match. Milliseconds would have left 17 minutes, and dropping the margin would have let a recovery's jump outrank the next restore.

**Test.** `TestEachRestoreOutranksTheOnesBeforeWhicheverBackupItTakes`.

## The interrupted opening

**How it showed.** Ctrl-C came after a gateway was put on the map and before its certificate was saved. The next run skipped it and exited 0.

**Cause and fix.** The command asked only the map whether a gateway was done. It now also asks the directory for the identity that the map lists.

**Test.** `TestAnOpeningThatWasCutShortIsFinished`.

**Cost** of both: none.
