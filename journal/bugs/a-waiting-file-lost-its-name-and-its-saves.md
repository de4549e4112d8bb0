# A waiting file lost its name and its saves

- **Found by:** seed 1631 of `TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders`, in 9 runs of 20.
- **How it showed:** a new file was saved twice while the ignore rules needed mending. A colleague's file took its name. The first save was in no revision and no quarantine.
- **Cause:** no rule could match its new name, so it was taken for once ignored, and such a file keeps only its last save.
- **Fix:** its earlier saves go to quarantine. And all that waits beneath a directory that anyone moves is judged by its former path too: `/d/settings` had let `e/settings` leave.
- **Wrong first try:** it went on waiting, and was judged by its former path. A tester then leaked it with `sed -i`, `ln` or a rename of its directory.
- **A second leak:** a former path belonged to one entry, so a later link to a waiting file that had moved, or its successor, left. Now a link takes its source's former paths, and a name keeps its own until a file there is judged. Keeping those of a link that had been there held back unrelated work.
- **Tests:** `displaced_test.go`, and `TestWhatSucceedsAWaitingFileThatHasMovedSharesItsFate`, which puts a restart before each step.
