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
| 9301 | `66dc443c` | 70 to 115 | Passed, before long runs had causes, appends, zones, sites, people, links and marks |
| 9302 to 9308 | `66dc443c` | 50 to 295 | 4 passed. 9302: a silent overwrite after an old disk. 9303: healthy saves were marked. 9307: a shorter save was marked just after a held file was read and discarded. The product means that, so the new rule no longer calls such a save healthy |
| 9309, `-often empty-disk,old-disk,power-cut` | `c119e06b` with the change of `c5fca354` | 100 to 115 | Passed |
| 9310 to 9313 | `83b883b1` | 60 to 140 | 3 passed. 9312: a folder was absent offline |
| 9314 to 9316 | `f13e7734` | 90 to 330 | All passed |
| 9401 to 9493 | `7583d978` | 80 to 175 | 77 passed, at most 18 in a row. [16 did not](bugs/found-by-ninety-three-seeds.md). 9494 to 9496 were stopped unfinished |

No failure from 9301 to 9493 was lateness. 9302 lost no zone, and 9305 killed one that it should have emptied: `fsck` took longer than one slot. From 9307 a zone has three.
For the same reason, a single block server's disk is seldom harmed late in a run on a busy machine.

### While those were being fixed

The 16 seeds were played again among fresh ones, two to four at a time, at loads of 120 to 1,800. [Each failure is described](bugs/found-by-ninety-three-seeds.md). Brackets give `-often`.

| Commits | Passed | Failed |
|---|---|---|
| `564c5313` | 9419, 9426, 9432, 9435, 9444, 9449, 9453, 9458, 9466, 9473, 9480, 9600, 9602 | 9431 and 9464: the check's own faults. 9601: a late `wait` |
| `c897dbe0` to `70cd0581` | 9603, 9604 | 9426, 9472 and 9475: an absent folder. 9472: a save under its temporary name. 9475 and 9486: the check's rule for links |
| `b39d8a7c` | 9431, 9432, 9453, 9458, 9605, 9606 | 9464: a second copy. 9607: missing saves, `EIO` and a copy. 9608: an absent folder. 9609: `EIO` |
| `4f3de0b6` to `831df3db` | 9419, 9473, 9480, 9610 to 9612; 9472 and 9475 (lost-part) | 9435: `EIO`. 9426 (lost-part): absent names, once judged without an allowance |
| `18bf7958` | 9444, 9613, 9701 (lost-part, power-cut), 9702 (lost-part), 9703 (lost-part, empty-disk), and CI's run twice | |
| `4e044352` to `ceabb621` | 9449, 9466, 9614, 9615, 9464 and 9704 (old-disk, power-cut), 9705 (old-disk, kill), 9706 (power-cut, full-disk) | |
| `4994f90f` to `8748a8e5` | 9432, 9453, 9615 to 9617, 9707 (lost-part, full-disk), 9708 (rot, old-index), 9709 (kill, cut-off) | 9458 was ended by a stray signal from outside |
| `f56c6507` to `89a6d54d` | | 9607: a stuck `wait`. 9609: `EIO`. 9710 (lost-part): an absent name |

### After the fixes

The goal was 50 in a row, and was missed. These ran six at a time. One more fix, `7050a12b`, came after them.

| Seeds | Commit | Load | Result |
|---|---|---|---|
| 9801 to 9850 | `19b7beb3` | 120 to 990, mostly about 425 | 39 passed, at most 12 in a row. [9801, 9802, 9806, 9815, 9817, 9830 to 9833, 9844 and 9845 did not](bugs/found-by-ninety-three-seeds.md#open) |
| 9426, 9710, 9851 and 9852, `-often lost-part` | `a9f19cbd`, which has that fix | | All passed, four at a time |

### The last fifty

| Seeds | Commit | Load | Result |
|---|---|---|---|
| 11001 to 11050 | `fd047ebe` | 80 to 1,000 | 46 passed. In 11011, 11018, 11032 and 11038 [a healthy revision was quarantined](bugs/a-revision-beneath-an-unsent-move-is-quarantined.md) after a lost or old index. No other rule broke |

### With browsers, shares and the past

Those stories broke no rule in these runs: 200 of their claims were judged in the short ones, and 517 in the long one. The build was just before `00800b43`, at a load of 45 to 230.

| Seeds | Result |
|---|---|
| 1, twice; 2; 3 | The second run of 1, and 3, passed. In the others a healthy revision was quarantined after a lost index, offline, under a path that the log lacks. That fits [the open fault](bugs/a-revision-beneath-an-unsent-move-is-quarantined.md), and was not traced |
| 4, for 90 s | Three healthy saves were marked as following a held save of their job, and one read on an undisturbed mount gave EIO. Not traced |

### Before the last freeze

The share's stories ran in all. [Each failure is traced](last-check.md#found-before-the-freeze).

| Seeds | Commit | Load | Result |
|---|---|---|---|
| 21001 to 21004 | `3a78f247` | 25 to 230 | All failed: needless marks in each, and a share's deletion in 21002, `EIO` in 21003, and a needless quarantine in 21004 |
| 21005 (`-vault`), 21006, 21007 (`-for 4m -pace 600ms -vast`), 21008, and 21009 and 21010 (`-for 61s -often power-cut`) | The same, with the new stories. 21009's printed its suspicions | 195 to 665 | All failed, on a download that did not resume. 21009 had a needless mark. 21005 and 21007 outlasted their devices' patience, so only their stories were judged, and 21005 was stopped |
| 21011 (`-vault`), 21012 (`-for 7m -pace 1s -vast`), 21013 to 21015 | `adc948d8` | 185 to 430 | 21011 and 21014 passed. 21012: an overwrite, and marks. 21013: a lost draft, and `EIO`. 21015: a marker before its frame |
| 21016 (`-often old-index,empty-disk`), 21017, 21018 (`-often old-index,no-index,lost-part`), 21019 | That, with the three fixes | 100 to 410 | 3 passed. 21018: a healthy revision was quarantined after lost `drafts` and an old index, which fits [an open fault](bugs/left-by-the-last-seeds.md) |

### The last check

[The verdicts, and each failure](last-check.md), are in an entry of their own. *Late* is a `wait` of over 10 s. `0c38d0fa` and `170a0e83` build the same program.

| Seeds | Commit | Load | Result |
|---|---|---|---|
| 21020, `-for 61s` | `0c38d0fa` with two planted faults | 105 to 225 | Failed on both |
| 21101 to 21108 | `0c38d0fa` | 65 to 600 | 7 passed. 21107: an overwrite |
| 22001 to 22008 | `170a0e83` | 175 to 645 | All failed. All but 22005 were late. 22003 to 22005 judged no history. 22006: an overwrite |
| 22009 to 22016 | `170a0e83` | 220 to 555 | 7 passed. 22016: a mark |
| 22101 (`-for 7m -pace 1s -vast`), 22102 (`-for 5m -vault`) | `170a0e83` | 195 to 660 | 22101 passed. 22102 was late, and its rehearsal's disk filled |
| 22017 to 22035 | `3c383403` | 260 to 485 | 14 passed. 22018, 22020 and 22025 were late. 22017: `EIO`. 22032: a save under its temporary name |
| 22103 (`-for 5m`), 22104 (`-for 7m -pace 1s -vast`), 22105 (`-for 5m -pace 900ms -vault`) | `3c383403` | 310 to 415 | All failed. 22103: a replaced save showed. 22104: a mark. 22105 was late, and its rehearsal's disk filled |
| 22036 to 22042, the even ones `-often old-disk` | `889c6b33`, the last build | 195 to 485 | 22038 and 22040 passed. 22036, 22037 and 22041 were late. 22039: marks. 22041: needless quarantines. 22042: an overwrite, and two saves out of order |
| 22201 (`-often old-disk`), 22202, 22203 (`-pace 600ms`), each `-for 5m` | `889c6b33` | 215 to 350 | 22201 passed. 22202: marks. 22203: a needless conflict copy |

## The campaign

`vouch-sim campaign --seed N --faults 100000`.

| Seed | Commit | Result |
|---|---|---|
| 120000000 | `e77eb7e5` | Stopped from outside at 90,425 faults, with no violation printed |
| 130000000, `--faults 30000` | `d1c94c54` | 30,234 faults, no violation |
| 140000000 | `b69545f7` | 100,580 faults, 3 violations: [a flipped op](bugs/flipped-op-gets-a-new-sum.md), [stamps that went back](bugs/stamps-go-back-with-the-clock.md), and a needless conflict copy through a reader that had exited. All are fixed |
| 150000000 | `fc9f9f7c` | 101,038 faults, nothing poisoned or lost. [12 violations on 3 of 4,561 devices](bugs/left-by-the-last-seeds.md) |

With `--only 'editors and'`, 4 of 3,314 rounds made a needless conflict copy. Seed 5194 does so every time; there the checker asks for more than the manual's rule.
