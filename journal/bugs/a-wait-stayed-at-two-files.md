# `wait` stayed at "downloading 2 files (0 B)"

Open. The cause is not known, and no test shows it.

- **Found by:** the independent check, once, at seed 9607 on `e2d253cb`.
- **Showed as:** a paused device with a disk budget was killed, and started on a disk that was full for 1.6 s. Once all faults had ended, six waits of 30 s each ended with that line. `status` showed nothing pending, held, open, stalled or still damaged. The other devices' waits returned.
- **Not known:** which two files, as nothing names them and the state was not kept. Nor that the kill mattered: the last wait to succeed was 3 s before it, and the device raced others on several files in the 10 s after it.
- **What fits, by reading:** two entries in the backlog with no download, or two downloads that have fetched every byte and do not end. A conflict copy that waits in `awaitsOriginal` makes such a pair with its original. A download that is only queued would count its size.
- **Read, and no fault found:** the `applyMu` that `checkLayered` takes since `8748a8e5` (only `Apply` and `Hash` also take it); `leftToUpdate`, which counts 0 B, but `DownloadInline` always follows; `IsFinishing`, which ends 2 s after a save; following again once the disk has room. So that commit is neither shown to be the cause nor cleared.
- **Tried:** [a seeded model](a-wait-stayed-at-two-files.patch) of three devices, with a kill in mid-save, rot and a start on a full disk. About 4,800 seeds passed. So did 4,900 with deletions, evictions and slow fetches added, and 3,800 runs with a budget, killed writers and longer races too. It has no prefetches, neighbours, files of several blocks or kernel.
- **Next:** when a last wait fails, have the check keep the device's state and a dump of its goroutines. Those tell the two cases apart.
