# Requests whose cost grew with a whole history

| Request | Cause | Change | Before | After |
|---|---|---|---|---|
| Resuming with 5,000 folders | Each folder's cursor was found by copying them all | A map | 12 to 15 s of processor | 0.34 s |
| A stale index and one torn file, with 100,000 revisions | Bytes that match no revision were sought in every one | The question names the blocks, and the shard's counts say at once that no revision has them all | 19 MB received | Under 0.05 MB |
| `log --last`, and `restore` finding a head | They read forwards from the start | The shard finds the start backwards | The whole chain | One more than was asked for |
| Rewinding a directory | Every revision since the time was held | One pass notes each file's directories. The second streams only the files that may have been below the path | 228 MiB with 300,000 others | 70 MiB, in the same time |

Each is one run on a shared machine.

**Rejected.** A filter by size on the shard would spare the bytes but not the scan. An index by content would cost every commit a write, where the counts of blocks exist already.
For the rewind, reading each file's chain from its index needs no second pass, but turns a scan into a lookup for each revision.

**Left.** A file that is torn to nothing has no blocks to name, so it still reads the history, as do nameless bodies after the loss of both index and journal.

## A path costs what it has

`restore` of one file read every deletion in the folder, and failed past two million. `log` of a small directory read the whole log, and `cat -r` a file's whole chain.

| Request | Now |
|---|---|
| `restore` | Walks the graves at and below the path |
| `log` of a directory | Scans the log and walks the tree in step, four entries to one file, and takes whichever ends first |
| `cat -r`, `restore -r` | The memos are keyed by id, so a prefix is one short scan |
| `log` of a huge file | Pages carry sizes, and no lists of blocks |

`TestAPathCostsWhatItHas` counts the keys read: they are equal with 50 and 500 unrelated files.

A directory's log includes the past of files that have since left it, and nothing led from the directory to those.

| Option | Verdict |
|---|---|
| Index every revision by directory | One more row for every commit, at peak |
| **List only departures** | Chosen. A row for each move, which expires with the revision before it |
| Choose between scan and walk by the directory's size | Density is uneven: a large directory at the end of a long log would still scan it all. Running both needs no estimate |
| Fill the list for old history | A lookup for each of 2.7 billion revisions. Instead, history from before format 8 is scanned until it expires |
