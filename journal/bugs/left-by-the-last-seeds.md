# What the last fresh seeds and scripts showed

Open. None lost a save or spread damage. They came after the last fix, and none was traced.

| Found by | Showed as | Test |
|---|---|---|
| The fault campaign, seeds 150000244 and 150004546 | A program's save became a conflict copy though nobody had raced it | `TestHealthyWorkRaisesNoFalseAlarmOrConflict`, marked |
| The same, seed 150001334 | After the index and drafts were put back from a backup, nine leftovers went to quarantine with no name | The same |
| The independent check, seed 8612 | A device's replacement of a file that only it writes became a conflict copy, and the name showed the save before | None |
| The same, seed 8622 | A read of a large, raced file gave `EIO` partway, with no fault on that device | None |
| The same, seed 8627 | An open of a raced file gave `ESTALE` | None |
| The script of [an earlier bug](128-wait-misses-a-new-folder.md) | `wait` exited 0 before a folder that had been granted during a 2 s drop-out was here: 3 runs of 10 on a busy machine, and 1 of 9 at `12ea96e1`. The answer about heads may pass the news of the grant | None |

The campaign's three seeds repeat, and did so at `12ea96e1` too.
