# Leaks while rules were on their way

- **Who found them:** a review of [the saves that wait for rules](saves-that-wait-for-rules-replaced-each-other.md). It played 23 short histories twice, with the rules on their way and offline with the rules known, and compared what reached the servers.

| What left | Cause | Rule now |
|---|---|---|
| An earlier save of a file that became `.env`, passed through an ignored name, or lay in an ignored directory that was then renamed | The rules were asked only about its first name, in its directory's present place | A kept save records every path that it has had, and each is judged. A file that becomes private loses its kept saves |
| An earlier save of an ignored file's backup or hard link | The original was undecided, so not yet private | A backup is judged by its original's path too. No save of a link is kept |
| Waiting files that the rules match, after a restart | Recovery published them before it had followed the ignore file, so no rules seemed to be coming | Recovery follows ignore files first |

The kept saves also escaped the queue's bound on memory. They now count towards it.

- **Wrong guess:** that the last leak came of paths that were not stored. They were, and the rules had yet to be read.
- **Not chosen:** dropping the kept saves at any rename. It is shorter, and loses revisions whenever `untitled` gets its name.
- **Tests:** `TestNoEarlierSaveLeavesThatTheRulesWouldHaveKept`, `TestANewFileStillWaitsForRulesAfterARestart`, `TestSavesThatWaitForRulesAreBoundedAsTheQueueIs`, and for the opposite error `TestSavesThatWaitForRulesOutlastOrdinaryMoves`.

## Left

- A waiting file's last save is judged only where it is when the rules come. It leaves if it has been linked, or its directory renamed, out of their reach: `TestAWaitingFileStaysIfItCameFromWhereTheRulesKeepIt`.
- With the rules known and the device offline, a queued file still leaves if it is moved to an ignored name, deleted there and made again under its first name, all at once. This has no test.
- Renaming a directory looks at every kept save. The cost has not been measured.
