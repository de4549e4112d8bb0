# An undo ignored the other folders that had counted towards the stop

- **Who found it:** a model testing the operator's tools.
- **How it showed:** a scrambler ruined 70 files in one folder, and was stopped after 10 in the next. `discard --undo` put back the 10 and exited 0, and so did `cluster status`.
- **Cause:** other folders entered a stop only as a sum. Their records went on counting, and nothing looked at those.
- **Fix:** a discard asks each of the device's other folders whether its harm there was of the same run, or is grave. If so it becomes a record of damage, which is an alarm until a rewind. `discard` shows that rewind, and `--undo` exits 1.
- **What was rejected:** rewinding there unasked. The device is not stopped in those folders, so that would take back all its good work since, perhaps a day's. Stopping it there too would need a decision for each folder after an approval.
- **What is left:** until the discard, `cluster status` counts only what got through in the stopped folder. Harm that was rewound by hand before the discard is still named, and its alarm needs clearing.
- **Cost:** a new verb in shard format 5, and two fields in the brake's reply. A discard makes one read for each of the device's folders, and waits up to 3 s for a shard that is down.
- **Test:** `TestADiscardNamesTheOtherFoldersThatTheHarmReached`.

## A locked file

The same model showed that `--undo` exited 0 though a locked file stayed scrambled. A file whose lock keeps its bytes from being undone, or keeps it from coming back, now fails any rewind, as one under a colleague's save does
(`TestAnUndoThatLeavesALockedFileFails`). The alarm still ends once a rewind has undone any of the harm.
