# A failed job's deletion stood

- **Found by:** A model trying the faults that this journal admitted.
- **Showed as:** Colleagues had neither a file nor what was to take its place.

| Route | Cause | Fix |
|---|---|---|
| A program deletes its input with its output still open, and fails | Only closed outputs were tied to a deletion, in memory, and only until that was queued | Every unjudged output is, by a stored row. A deletion that has left is undone from history |
| `git checkout` is interrupted between its unlink and its open | git was not known to clear its way | Its verbs that write working files are. Only its last deletion is undone, since it may have committed the others |
| `mv a b` on a braked device, then `vouch discard b`, for a link or an empty file | A move was inferred from equal bytes, and those have none | A deletion that directly follows an equal save goes back with it |

- **Weighed:** Keeping the deletion back until the verdict. An output can be open for days, and `vouch wait` or the folder's order would have to wait as long.
- **Cost:** A row for each such deletion. A program that is killed with its latest file open gets back all that it has read and deleted since it opened that, and so does one whose client restarts. Logs and databases tie nothing.
- **Regression, which a model found by attacking this fix:** A worker that kept a list of its outputs open got its whole inbox back when it was stopped. An open file now ties nothing if it is appended to, or its program has begun another since (`TestAnInputStaysDeletedIfOnlyAListOfOutputsIsUnfinished`).
- **Tests:** `TestAnInputComesBackIfItsOpenOutputIsNeverFinished`, `TestAWorkingFileComesBackIfGitIsInterruptedBeforeItWritesThat`, `issues/failed-jobs-deletions`.
