# A moved file counted as newly arrived

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a colleague's old file was moved over one in another folder, which had been backed up with `cp`. The next save there became a conflict copy.
- **Cause:** the copy took its original's origin with the time of the move, so the backup seemed to have missed a colleague's save.
- **Fix:** it takes the time at which the original arrived, as with a rename.
- **Test:** `TestAMovedFileIsNoNewsToThoseWhoReadWhatItReplaces`.
