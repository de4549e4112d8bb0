# A move onto an equal file left it in neither folder

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** two folders had the same file. One device moved the first over the second, while a colleague deleted the second as a duplicate. Both went.
- **Cause:** a save of equal bytes makes no op, so the copy counted as arrived.
- **Fix:** as the original is deleted, such a copy becomes a new file, as within one folder. A write of the same bytes would not do: the servers take it for a touch, which a later deletion beats.
- **Cost:** two ops for each such file, and no upload. The brake does not count them.
- **Test:** `TestAMoveOntoAnEqualFileOutlastsThatOnesDeletion`.
