# A waiting file lost its name and its saves

- **Found by:** seed 1631 of `TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders`, in 9 runs of 20.
- **How it showed:** a new file was saved twice while the ignore rules needed mending. A colleague's file took its name. The first save was in no revision and no quarantine.
- **Cause:** no rule could match its new name, so it was taken for once ignored, and such a file keeps only its last save.
- **Fix:** it goes on waiting, with its saves, and is judged by its former path too. So is all that waits beneath a directory that anyone moves: `/d/settings` had let `e/settings` leave. So is a link to it.
- **Tests:** `displaced_test.go`.
