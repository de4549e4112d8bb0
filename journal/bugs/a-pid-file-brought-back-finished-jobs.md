# A pid file brought back a worker's finished jobs

- **Who found it:** a model that tested the client.
- **How it showed:** a worker kept `worker.pid` or an empty `worker.lock` open, and read and deleted its jobs. When it was stopped, they all came back on every device. The sixth release undid no deletion.
- **Cause:** [a deletion shares the fate of its program's latest open output](a-failed-jobs-deletion-stood.md), and any file counted as one.
- **Fix:** a small file with the extension of a lock or a pid file is no output. Nor is an empty one with such a word in its name, or one that holds just its opener's pid.
- **Wrong first try:** any number counted, and any name that ended in `lock`. A model tester then lost the inputs of a running total, and of `picture_lock`.
- **Rejected:** asking for a write since the input was read. `tar --remove-files`, and any program with a buffer, deletes before its first write.
- **Open:** `worker >worker.out`, with no `2>&1`, makes the calls of a program that gathers its inputs there, so its jobs come back. `TestAnInputStaysDeletedIfOnlyItsWorkersProgressIsUnfinished` is marked.
- **Tests:** `TestAnInputStaysDeletedIfOnlyALockOrAPidFileIsUnfinished`, `issues/failed-jobs-deletions`.
