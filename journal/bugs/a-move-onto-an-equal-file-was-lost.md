# A move onto an equal file left it in neither folder

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** two folders had the same file. One device moved the first over the second, while a colleague deleted the second as a duplicate. Both went.
- **Cause:** a save of equal bytes makes no op, so the copy counted as arrived.
- **Fix:** as the original is deleted, such a copy is sent as a save, and the deletion waits for that. It brings back a file that was deleted, and is a conflict copy of one that was edited.
- **Wrong first try:** making it a new file, as within one folder. That cut its history, undid a colleague's move, and made a conflict copy of their edit.
- **Cost:** one op for each such file, and no upload.
- **Open:** the servers take the save for a touch, so a deletion that reaches them later still beats it. History keeps the file. They need a rule for that. Nor is it sent after `rsync`, or if this device had also made the duplicate, whose old record then stands: `issues/moves-onto-equal-files`.
- **Test:** `TestAMoveOntoAnEqualFileOutlastsThatOnesDeletion`, which is marked for that order.
