# Fresh seeds

CI plays fixed seeds. These are the runs of seeds that nobody had seen, on one 32-core machine, with the failed ones too.

## The independent check

Each is `audit local -for 90s -pace 300ms`. The load is the machine's average of runnable threads, since other tests ran beside most of them.

| Seeds | Commit | Load | Result |
|---|---|---|---|
| 8101 to 8105 | Just before `ed04e858` | | All passed |
| 8201 to 8212 | About `5ec2ce4b` | 95 to 130 | 9 passed. 8202: a new file that waited for ignore rules lost its name. 8208: a needless second conflict copy. 8209: a silent overwrite |
| 8301 to 8317 | `30768e4a` | 90 to 180 | 13 passed. 8301: [a file that equalled a revision was quarantined](bugs/a-revision-passed-for-an-unsent-save.md). 8302 and 8317: needless second conflict copies. 8310: [a device missed a directory's move](bugs/inside-out-move-never-arrives.md) |
| 8331 to 8333 | `b9c91dde` | 90 to 110 | 2 passed. 8332: an open gave ESTALE while colleagues moved the directories above it |
| 8341 to 8347 | `9a92d986` | 55 to 240 | All passed |
| 8401 to 8430 | `b69545f7` | 125 to 235 | 24 passed. 8417, 8424 and 8427: [edits of a save that won after all became a copy](bugs/a-save-that-won-after-all.md). 8424 also [gave `EIO` after a lost store](bugs/edited-file-not-refetched-after-a-lost-store.md). 8415 and 8416: [a file was open as the winner came](bugs/a-name-went-back-to-its-conflict-copy.md). 8429: as 8301 |
| 8501 to 8521 | `8d710dbd` | 120 to 430 | 20 passed. 8501: [an editor outlived its disk](bugs/an-editor-outlives-its-disk.md) |
| 8531 to 8533 | `d96ff481` | Up to 500 | Two passed. The third was stopped, with no violation printed, as 8522 had been |
| 8601 to 8630 | `8bde4afb` | About 200 to 350 | 27 passed. [8612, 8622 and 8627](bugs/left-by-the-last-seeds.md) did not |
| 9101 to 9105 | `14687084` | 90 to 800 | 4 passed, the first with `-for 40s`. 9102: [healthy saves were held](bugs/a-starting-sibling-passed-for-a-producer.md) |
| 9106 to 9113 | `48f6c951` | 80 to 600 | All passed |
| 9114 | `4fe5440c` | 105 | [An older revision showed under a new name](bugs/left-by-the-last-seeds.md) |
| 9115 to 9117 | `ed17e757`, `fbfeb718` | 75 to 500 | 1 passed. 9115: [an edit was left out of history](bugs/an-edit-passed-for-a-stump.md), and [a healthy copy was quarantined](bugs/left-by-the-last-seeds.md). 9117: a power cut took an enrolment's answer, and the agent kept asking for a new token. It now repeats the enrolment |
| 9118 to 9121 | `fbfeb718` with the change of `14e7ed51` | 300 to 440 | All passed, the last with `-for 40s -pace 600ms` |
| 9201 to 9206 | `05725ba6` | 140 to 200 | 3 passed. In 9202, 9203 and 9206, [files that gave way stayed away](bugs/files-that-gave-way-stayed-away.md) |
| Those three, and 9207 to 9209 | `b37c401b` | 150 to 350 | 4 passed. 9202 and 9206 failed in the same way, and passed at `bec7fc2a` |

## The campaign

`vouch-sim campaign --seed N --faults 100000`.

| Seed | Commit | Result |
|---|---|---|
| 120000000 | `e77eb7e5` | Stopped from outside at 90,425 faults, with no violation printed |
| 130000000, `--faults 30000` | `d1c94c54` | 30,234 faults, no violation |
| 140000000 | `b69545f7` | 100,580 faults, 3 violations: [a flipped op](bugs/flipped-op-gets-a-new-sum.md), [stamps that went back](bugs/stamps-go-back-with-the-clock.md), and a needless conflict copy through a reader that had exited. All are fixed |
| 150000000 | `fc9f9f7c` | 101,038 faults, nothing poisoned or lost. [12 violations on 3 of 4,561 devices](bugs/left-by-the-last-seeds.md) |

With `--only 'editors and'`, 4 of 3,314 rounds made a needless conflict copy. Seed 5194 does so every time; there the checker asks for more than the manual's rule.
