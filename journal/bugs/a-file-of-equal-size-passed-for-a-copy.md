# A file of equal size passed for a copy

- **Who found it:** a model, with a fleet of six devices in three folders, whose files all had 2,048 bytes.
- **How it showed:** the checker found a creation in the log before a deletion that its device had finished 170 ms earlier. The same device reported that another deletion had been undone, for a move that nobody had made. The test has only the first.
- **Cause:** a draft has no hashes, so `moving` ties it to any file of its size that any program has read in another folder within the hour. That file's deletion then waits for the draft. A draft that is open counts as needing a person, so later saves go ahead.
- **Fix:** an open draft is tied only to its namesake, or to what one of its writers has read, which keeps `exec 3>b; cat a >&3; rm a`. Once it is closed, any reading counts again.
- **Cost:** a file that is piped to another name is not awaited if it is deleted while that is still open.
- **Rejected:** comparing the first page of both. That reads under the core's lock, and a copy that is sized first and filled later begins with zeros.
- **Tests:** `TestADeletionIsNotTakenForAMoveToAFileThatHasOnlyItsSize`, `TestADeletionAwaitsAnOpenCopyThatItsReaderWritesOrThatHasItsName`.
