# A database stayed held after the client stopped at the end of a checkpoint

- **Found by:** A model testing everyday programs, about once in 190 kills.
- **How it showed:** SQLite opened and closed the database, and it stayed held, "because it was made from a file that is held". It stopped syncing until somebody accepted it.
- **Cause:** Between a checkpoint's last write and its fsync, the log has nothing left to add, and so is not hot. An unsynced draft with no hot journal was taken to have lost it in a power cut, and to be beyond recovery. With `synchronous=off` that is every moment after a checkpoint.
- **Fix:** A log that is there and wholly applied covers the draft, as it did one page earlier.
- **Test:** Two cases in `TestWhatReleasesAHeldDraft`. On the real programs, `pragma synchronous=off; …; pragma wal_checkpoint` and a kill showed it at once, and no longer does.
