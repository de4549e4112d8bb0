# The client's memory had no bound

**Found by** a model reviewing the code, and models reading the journal.

**How it showed.** `chmod -R` over sparse files of 128 GiB passed 5 GB. A hundred quick edits of one such file peaked at 2.8 GB. An offline queue grew until the client was killed, and a restart loaded it again.

**Cause.** A file's list of hashes is 8 KiB for each GiB, and three bounds counted items and not bytes.

| What grew | Fix |
|---|---|
| The cache kept 2,048 decoded entries, and a walk took 256 to a transaction | Both also stop at 16 MiB |
| An entry keeps each earlier save until the last is applied, and stores them all again at each save | Past 2 MiB, the next write waits for them to be applied |
| The queue | Each op has a weight. Past a third of the machine's memory no save begins, and `status` says why |

With 100 such files, the edits now peak at 1.2 GB. The first fix alone made that 6 GB, since the piled-up entry was then decoded for every call.

**Tried, and left.** A queued edit still holds its whole list about four times, in its version, its op and the index. Sharing one copy is unsafe, since stand-ins for hashes are filled in in place. Keeping only the changed hashes needs a new form of the index, the journal of drafts and every reader of an op. Merging queued edits would drop finished saves from history. `chmod -R` still takes about six times the lists' size while it is queued: 2.6 GB for 50 TiB of files.

**Cost.** A device that would have been killed gives ENOSPC a little sooner. Renames and deletions are never refused, so those alone can still grow the queue. Quick edits of a huge file wait for an fsync.

**Tests.** `TestHugeFilesAreNotKeptDecoded`, `TestABurstOfEditsOfAHugeFileDoesNotPileUp`, `TestNoSaveBeginsOnceTheQueueHasAllItsMemory`. `TestQueuedEditsOfAHugeFileTakeLittleMemory` is marked to fail.
