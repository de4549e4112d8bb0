# Downloads that go on, and stop

**Problem.** Any error discarded a download, and so did every start. 160 MiB took 365 across two outages, and a file that needs longer than its link stays up never came.
A deleted file went on coming, eight equal files came three times, and an edit of 96 KiB in 24 blocks was refused for the room of a second copy.

## Going on

| Option | Verdict |
|---|---|
| Wait out the outage inside the download | Not built. `wait`, `status` and going back to the last whole revision all go by a download that ends |
| Fill the shown body in place, as for a file on demand | Not built. Offline the file goes back to its last whole revision, and that body is dropped |
| Record each finished block in the journal of drafts | Not built. It needs a format, and an fsync before a record may be believed |
| Keep only a plain file, and hash it at each attempt | Right, but a link that drops every minute would spend its time rereading |
| **Keep the draft while the client runs, and its plain file across a restart** | Chosen |

The plain file needs no record, since a block is there if the bytes in its place have its hash. The next draft copies from it and punches each block as it passes, so it needs no second copy's room.
What is kept goes when its file is whole, deleted, purged or put on demand, at a wipe, and before any file makes way for a save.

| Change | Before | After |
|---|---|---|
| Going on after an outage, for 160 MiB | 365 MiB | 170. The rest is the blocks that were in flight |
| One turn at a time for each block, then copying from whoever has it | 74 MiB for 24 | 25 |
| Weighing one block from the middle before choosing between an overlay and a copy | Refused with 91 MiB free | Fits |
| Asking for a patch when every block has changed, if both sizes are whole sectors | The whole database | Its pages. A render's size is such once in 512 times, which costs the servers a second read |

A wrong guess: that downloads could find each other's blocks through the list kept for neighbours alone. The first to end takes its blocks off that list
before the index knows its file, so it now lends its version to the others first.

Stopping a download whose file was replaced could starve a file that is saved more often than it can be fetched. So that never happens twice in a row.

## Edits that cost their bytes

| Change | Before | After |
|---|---|---|
| An upload sends an edited block as a splice of its pages, which is not announced. 50 pages of 128 MiB | 104 MiB each way | 0.2 |
| An edit of a file on demand goes inline. 200 appended lines | 262 MiB up | 0.4 |
| A recording that grows to 108 MiB while it comes: all of the above | 200 MiB down | 150 |
| The same, keeping the patches that come during a download | | 152 |
| The same, with no early upload of a block that an append only completes | | 133 |
| The same, keeping those patches while the download waits for its prefetch too | | 124 |

I took the late patches for the whole cause, as the report did, and they gained nothing alone: every fourth append ended a block, which was then sent early, announced, and fetched whole.

A deleted file's saves are still sent, since a save that was fsynced and closed is promised to be. `vouch discard` on the deleted path is the order that withdraws them.

## Walking a tree on demand

`grep -r` waited a round trip for each file. `rules/walk` fetches ahead on credit, so that what is fetched in vain stays within a fifth of what was opened, and 768 KiB.
Round trips for each file, in the worst of 30 random trees of 1,500 files:

| The program takes files | |
|---|---|
| As listed | 0.015 |
| By name, as `git` does. The order is guessed from its last eight | 0.047 |
| A directory's files before its subdirectories. A quarter of the credit is kept for that | 0.029 |
| Of one kind in three | 0.22 at first, since the skipped kinds used up the credit. 0.032 once unopened kinds got only a quarter of it |

## Free room

`statfs` adds what would make way. Pins are inherited, so no counter can follow them: a walk counts what would not, only when asked, after a change, and if the stored bytes are a sixteenth of the free.

## Equal small files

Each copy of a file of up to 256 KiB travelled, both ways, since only large blocks are listed in the index.

| Option | Verdict |
|---|---|
| List small blocks in the index too | Not built. A seventh more memory for every file, for good, and a row for each arrival |
| Keep the bytes of recent blocks | Not built. It covers only a tree that fits the cache |
| **Remember which file has each, by the start of its hash, until ten quiet minutes have passed** | Chosen. Copies come in bursts, and an idle client keeps nothing |

Going up, only a new file is left out of its commit. An edit always brings its bytes, since the brake looks at those. Downloads that want a block at the same time share one fetch, whatever its size.
That replaced the content store's turns, and is listed until the block is on the disk: ended any sooner, it left a gap in which the next download fetched it again.
Three sets of 150 files of 4 KiB cost 1.25 times one set going up, with their ops, and exactly one set coming down.

## The fault campaign

Its servers answered every fetch with a whole block, so no fetched patch had met a fault. They now answer as a gateway does. A power cut or a failing disk at each of
about 60 operations of a resumed or a patched download, with and without an outage before, broke no promise.

Coverage later showed what those really reach. The tests of each crash point do resume and patch. The seeded campaign's slice never resumed a download, and nothing reached scattered edits in place, which need over eight blocks.
`vouch-sim campaign --only transfer` now does both, with power cuts, kills and failing disks. 2,042 faults broke no promise. They are a list of their own, since they are slow, and a longer main list would change every recorded seed.

## A link that never carries a block

| Option | Verdict |
|---|---|
| Always fetch in parts | Not built. Parts pass the gateway's cache, are not compressed, and are 64 times the requests |
| Keep the bytes of a reply that was cut short | Not built. The transport would have to hand over half a frame, and nothing would prove it |
| Parts after one loss, as for uploads | Not built. A gateway's crash would send all its devices to the block servers |
| **Parts after two losses with no block between, until five minutes pass without one** | Chosen |

One block comes at a time, in proven parts of 64 KiB, eight at once. Four unfinished blocks are kept in memory, so they outlast a long outage but not a restart.
On real programs, at 4 Mbit with a reset every 6 s, nothing of 9 MiB had come after 16 resets and 39.6 MiB. Now it came after five, in 14.6 MiB, of which the first two tries wasted about 5. Each is one run.

## Cases that nobody tuned for

MiB on a laptop's link, in one run on real programs. The goal is 1.2 times the need, plus 1.

| Work | Needs | Down | Up |
|---|---|---|---|
| 500 pages of an image of 200 MiB | 2 | 1.98 | 1.98 |
| 2,000 edits of 100 bytes in it | 0.2 | 1.01 | **7.88** |
| 300 rows of an SQLite file | 0.27 | 0.41 | 1.16 |
| An append of 3 MB | 2.9 | 2.87 | 2.87 |
| A truncation; one byte, by rename; a title put in front; a copy | 0 | 0.01 at most | 0.01 at most |
| 400 pages and 300 rows, while away | 1.9 | 2.01 | |

The miss is 2,000 pages. An upload sends the pages that the record has as written, and reads no others, where the gateway compares two whole blocks.

## Left

- An outage loses the blocks in flight, up to eight, unless they are coming in parts. A block that only the vault or a member has still comes whole.
- A copy of a small file travels again after a restart or ten quiet minutes, if it is under 1 KiB, or, going up, if a colleague made the original.
