# Joining, returning and long queues

Each figure is one run of a script, before and after, on a machine at a load of about 100.

| Problem | Cause | Change | Before | After |
|---|---|---|---|---|
| Joining 100,000 files froze other folders | Files came in the order of their ids, waited for their directories, and were then placed in one hold of the lock | The shard sends directories first, and the device takes each after its parent | A save waited 2.6 s; 419 MiB | 0.23 s; 184 MiB |
| Arrivals piled up in memory | Nothing slowed downloads when rounds lagged | They wait while 8,192 versions await a round | 434 MiB, in 17 s | 175 MiB, in 22 s |
| A device behind 500,000 revisions of 5,000 files read them all | Only an expired cursor got a snapshot | So does one that is behind by 20,000 more than twice the files | 20.1 s of processor; a new member 1.3 | 1.3; a new member 1.5 |
| A save behind 15,000 of its file | Each change copied the file's queue | It looks at the last op | 16.7 ms | 2.8; the first is 1.9 |

Directories first was not enough alone, since 5,000 of them in random order wait for each other just as files did. Sending ancestors again on each page would
have given a crossing duplicates, and a pass for each depth rescans the folder. So the device holds the leading directories, and sorts them.

Sending more devices to snapshots exposed another long hold: every deletion and move waits for a snapshot's end, and all were then made at once. They now go a chunk at a time, while that folder's lookups wait.

Large folders are now joined by [names on demand](names-on-demand.md).

A tree that replaced another of its name was still placed in one hold: 8,003 entries in the test, and now at most 512. I guessed that the cause was the cascade from its top, and deferring that gained nothing alone.
The new top had taken in the old one's files, all at once, as soon as that was known to be deleted. So what has gone is now cleared away first.

Each tidying still visits all of a file's queued saves, every few seconds. That is left: behind 15,000 a save costs 1.6 times the first, and the queue's memory is bounded.
