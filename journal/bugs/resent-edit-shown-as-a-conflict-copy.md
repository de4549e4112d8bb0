# An edit that waited to be sent again showed as a conflict copy

- **Found by:** A model testing the operator's tools.
- **How it showed:** After a restore, an edit that waited 3 s behind an upload moved to a conflict name on its author's device, beside the backup's content. The servers applied it to the original, so removing the copy deleted the file for everyone.
- **Cause:** A queued save has lost if the servers' content differs from what the device last knew of them. That was the lost revision, and not what the op builds on.
- **Fix:** Queuing a write again sets the known content to its base. Excusing only the op's parent would have missed a file that was moved since the restore.
- **Cost:** None.
- **Test:** `TestAnEditThatWaitsToBeSentAgainIsNoConflictCopy`.
