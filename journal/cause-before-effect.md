# Cause before effect

## The problem

A pipeline fills a directory and writes `DONE` last. On another device `DONE` showed seconds before a 200 MiB file beside it, for three separate reasons:

1. A name switched only when all its bytes were here, and small files have their own lane. For the same reason a large file opened as its old revision for the
   whole download, and a new save waited 19 to 35 s behind a backlog of 200,000 files.
2. The author let a ready op pass any op that it did not depend on, and changes that were still settling were in no queue at all.
3. The kernel heard of a change after it was made.

All figures here are from a 32-core machine at a load of 70 to 150, alternating with `aaee897`, three runs each.

## Receiving

| Option | Why not, or why |
|---|---|
| Hold later revisions back until earlier ones are whole | Keeps promise 7 and breaks 4: a note waits for a colleague's 1 GiB |
| Switch when a program looks | Lookup, listing, `stat`, open, rename, link and unlink each need a hook, and the stale-program rule a second idea of what is shown. If `stat` and open disagree, `cp` says that the file was replaced |
| **Switch at once, as for a file on demand, and keep the last whole revision** | Chosen. There is one `Saved`, so every call is right with no hook. A download became the filling of what is shown, which existed already. The index is written no more often |

The download still builds its own body, so patches, donors and prefetching work as before. A read that lacks a block has the running download get that block
next, and copies it: without that, each block crosses the link twice. It is written twice while the read is ahead.

| 256 MiB at 20 MiB/s | Before | After |
|---|---|---|
| Close to first new byte | 8.4 to 11.9 s | 1.0 to 1.2 s. Block 0 shares the link with seven others |
| Close to last byte | 9.3 to 12.5 s | 12.3 to 13.4 s. The link needs 12.8 s, less what came during the write |

The 100 lines that made names wait for each other's bytes went. They also held a livelock, in which two entries woke each other for ever: the new order of commits found it on an old seed.

Behind 200,000 new files, a save now shows when the log has been read, and no longer when the downloads end: after 17 to 19.5 s in three runs, where the downloads took 58 to 118 s.
That still misses promise 4, but the load was 120 to 175, and it has not been timed on a quiet machine. Reading the log costs 27 µs of processor time a file, or 5.5 s,
a third of it in searches of the index. With 40,000 files it took 2.2 and 3.5 s. Pausing with those still to come took 1 s, to take their names away again.

### What offline shows

Three wishes cannot all hold once a program has read part of a new revision: no file taken away, no older revision after a newer, no marker without its data.

| Option | Result |
|---|---|
| No way back once anything later has been shown | In a busy folder that is always, so closing a laptop takes away every file in mid-download |
| No way back after a `stat` | One `ls -l` does the same |
| **No way back after an open that got its first block** | Chosen. Order wins where it must, and promise 7 is for connected devices. A file of one block is never taken away |

My first version kept new files listed offline, giving `EIO`. The random convergence tests, which read everything offline, failed on 55 of 300 seeds, and a backup
would too. So a new file that nobody has opened goes again. That left a name empty when its file had been deleted and made anew, so the old file's bytes
are handed to the new one, under a parent that the servers never had. An ignored file's are not: an edit would publish them.

A touch or a move at first counted as an open. The independent check, which touches files as it goes, then got `EIO` offline from a file that nobody had opened.

Losing a gateway used to count as offline at once. It now does after the same 3 s that reads wait, or each failover would flip files back and forth.

A full disk found one more thing. The switch could not be recorded, so the directory gave `EIO`, where the old download had simply failed. A switch that
a restart may undo needs no record, so only the open and the end of the download do, and a disk that refuses counts as offline.

## Sending

The rule: a change takes a turn when it is made, its op goes into the queue at that turn, and nothing later leaves while the turn is kept.

| Option | Why not |
|---|---|
| A later save ends every earlier wait | Any unrelated save would publish the gap in an editor's save, or a temporary file |
| Delay making the later ops | Two saves of one file would become one revision |
| Append the late op, and put the whole stretch in one commit | Stretches overlap for as long as deletions and saves alternate, so no commit could end |
| Keep the earliest turn when a waiting change is replaced | `rm DONE; write data; touch DONE` then commits the new marker before the data. The latest turn it is |
| Order only each program's changes | A script's commands are separate programs |

The turn is in the index. Without it, an empty marker that was settling at a crash could not be placed against the queue.

| A 16 KiB save | Before | After |
|---|---|---|
| Alone | 14 to 23 ms | 10 to 14 ms (noise) |
| After a deletion | 11 to 29 ms | 409 to 412 ms |
| After 1 GiB, no limit | 32 to 59 ms | 32 to 160 ms |
| After 256 MiB at 20 MiB/s | 7 to 28 ms | 12.1 s |

None of this breaks promise 4, whose clock starts at the acknowledgment. But it does count in save-to-last. With four devices each making 15 saves a second, a fifth of them
deletions, moves or empty files, the median was 360 ms. A busy device is always within 400 ms of some deletion. The way to get that back is a shorter wait, for instance
ending it when the deleting program exits.

## The kernel

With spinning readers, 3 of about 750 sightings of a marker were followed by a stale cached name. A lookup cannot wait for the notices, since it holds the
directory's lock and they need it. Never caching absence would cure only one kind. A new epoch for the mount drops every name, and the paths of working directories with them.

So the kernel is told first: names are expired, answers in those directories carry no lifetime, then the update is applied and the usual notices follow. A listing has
no lifetime, so its pages are dropped just before each answer. After that, 0 of about 4,500. Snapshots and reconnecting do not get this yet.

One full run of the tests in four then saw an old size after a marker. By reading, a name's revalidation holds no lock, so its answer can renew a name that was expired a moment before.
A file's name is now dropped instead. The test then passed 21 runs under load, which is too few to prove the cause. A moved directory's name can still be renewed so.

## The checker

The log's order is checked against each device's own times of saving. It at once found that light devices let saves pass their settling deletions. Reasoning about it found
that a move lost its turn when its file was saved. The campaign does not judge promise 7: its checker follows one file at a time.
