# After a restore, a deletion was sent again without the copy that came before it

- **Who found it:** a model testing the operator's tools.
- **How it showed:** a device with a disk budget ran `gzip scan.raw` after the backup, and evicted the result. After the restore it could not send that, but sent the deletion, so nobody had either. History kept the original.
- **Cause:** each file's work was judged alone.
- **Fix:** deletions that followed the first save which cannot be sent are left out, and `vouch status` names them. One still goes if other work that is sent takes its name.
- **What the first fix broke:** a model reading it found that a directory which was deleted and made anew got its old files back, and the new ones became conflict copies. A name is now also taken through a directory above it, or by a queued save (`TestADeletionWhoseNameIsTakenGoesThoughAnEarlierSaveIsLost`).
- **What was rejected:** guessing which deletion belongs to which save. A conversion shares neither name nor size with its source.
- **Cost:** one evicted save brings back every file that the device deleted after it. The notices end with the client.
- **The second fix:** a deletion that was made during the outage was still sent. The plan now weighs the queue too, and withdraws those. An overwrite is acknowledged work, so it goes, and `status` names its file. Conflict copies were rejected: one evicted save would make one of every later edit.
- **Test:** `TestADeletionIsNotSentAgainWithoutTheCopyThatWasSavedBeforeIt`, `TestAQueuedDeletionIsNotSentWithoutTheCopyThatWasSavedBeforeIt`.
