# The device's new core

The code is not on main. It is in [new-core.patch](new-core.patch), and [peak.md](peak.md#the-new-core) says where that applies.

`internal/device/files` had reached 15,000 lines on one struct, and each fix added state for the next fault to contradict. This is its replacement: one work log, one
state machine, exact replay. **It is not finished, and nothing in the product uses it.** It stays off main until it can replace the old core in one change.

| To | Run |
|---|---|
| Check it | `go test ./internal/device/core/... ./internal/sim/lockstep` |
| Try more seeds, and see why one fails | `go test ./internal/sim/lockstep -run Random -first 5000000 -seeds 50000 -explain` |
| Build or test anything with it in the old one's place | `internal/device/core/testdata/trial/run go test ./test/apps`, or `go build ./cmd/vouch`, or the old core's own tests with `-vet=off` |

The trial build swaps package `files` for a short file, `internal/device/core/testdata/trial/files.go`. Each method in it is one that the new core lacks, so it is the list of what is left.

## The packages

All are under `internal/device/core`. Those down to `engine` have no goroutine, lock, clock, disk or unordered loop, and `purity_test.go` keeps them so.

| Package | Its job | Lines |
|---|---|---|
| `codec`, `model` | Comparable values for a file, and their encoding | 260 |
| `stock` | Which bodies to fill, to make durable and to remove | 180 |
| `tree` | What the servers have. A cache | 230 |
| `work` | Drafts, ops and layers, as a fold over the records of the work log | 1,180 |
| `view` | What programs see: the tree, with the work laid over it. Derived, and never stored | 440 |
| `engine` | Calls and events in, effects and jobs out | 4,650 |
| `framelog` | A log in two equal copies. The work log and the index are one each | 350 |
| `content` | Checked bytes, with no record or decision of its own | 520 |
| `vfs` | The types and the interface that the mount uses | 220 |
| `core` | The lock, the jobs and the API, over a `Scheduler` | 1,780 |

That is about 9,800 lines, beside 22,400 in what it replaces, with perhaps 5,000 to come. It reuses `finished`, `seen`, `seenfile`, `settle`, `outbox`, `order`, `verdict`, `safe`, `sharing`, `fetch` and `quarantine`.

    work/log, work/log.spare   all that only this device knows
    work/ID, work/ID.b         a layer: the pages that one draft wrote
    index/tree                 the servers' trees, and a spare
    incoming/KEY, store/KEY    bodies, by their content. Those in store/ are whole and durable

## Decisions

Where these differ from the review's design, the last column says why.

| Decision | Instead of | Why |
|---|---|---|
| **Each op changes one aspect of its file until the tree has its effect** | Local, agreed and remote state in one entry | Nothing is merged or copied between entries. A colleague's move shows beside a queued save, so no arrival waits for the queue |
| **Each file wants one place, and the servers' choice wins** | Waiting for a name | A lost save, a taken name and a write through a replaced inode are one case: local work shown beside the place |
| **A lost race is guessed at home, and the op that leaves is the same** | Sending another op | The servers go by an op's parent, so a wrong guess is corrected by the answer. One record, `Reassigned`, serves the guess, the answer and a merge |
| **Nodes, the kernel and `STATE/files` all follow the view's changes** | A hook for each way in which a file can change | `show.go` is the only place. The simulator's kernel caches every name for ever, to prove it |
| **A body is named by its content alone** | By file and content | A move, a copy or a conflict changes a count and nothing on the disk. The price: equal files share an inode under `STATE/files`, so that has neither their modes nor their times |
| **Page sums are in the work log, and a read asks the engine where its pieces are** | A store with its own state | `content` needs no recovery. A read that meets a change in mid-air asks again, and only a piece that is still current can be rot |
| **An answered op counts only while the index has reached it.** One `Floor` record drops a second's worth | A `Done` for each op, after a sync of the index | The view can change at once, and an old index simply makes the ops show again |
| **An op that settles is queued like any other, and may be withdrawn** | Changes that are not ops yet, with kept turns | Promise 7's order is the queue's. Only a save that waits for its program's fate keeps a position |
| **What follows a withdrawn move or deletion leaves only once the log is synced** | The absorbing op takes the earliest id | That has two holes. A save can absorb two ops, and only one id. And after a power cut, deleting the leftover temporary file would follow its id to the real one. The price: a power cut within a second of a save by rename may publish the temporary file too |
| **An op whose bytes are lost becomes void, and keeps its id** | Giving its followers new parents | It is right whether or not the servers had it. It is sent by its hashes first, in case they have the blocks. A new save does not follow it, so if they had, that is a conflict copy |
| **One checkpoint, planned in one step, is the only thing that takes anything away** | Tidying as things become free | Whatever it removes was replaced before its sync began. A layer is in the log until its files are durably gone, so an unnamed file is never litter |
| **What was written before a start or a failed sync is written again** | Syncing again | The second sync succeeds and stores nothing |
| **A file that stays here is a draft that is never sealed** | A flag beside an op | Nothing can send it, and no loss of the index forgets why |
| **The driver takes its goroutines, locks and timers from a `Scheduler`** | Simulating only the engine | The simulator runs the driver, the logs and the content layer too, and switches at each lock and each call to a disk |

`seen` knows content by the op that wrote it, and not by its hash, so nothing waits for hashing but the op's departure.
A close after an fsync marks the draft, and does not seal it: a program that closes a duplicate and goes on would publish half a file.

## The simulator

`internal/sim/lockstep` plays a script on up to three devices, with fault disks and the real folder machine, on one thread. Programs save in six ways, keep files open, move, swap and delete.
Editors go stale. Devices go offline, are killed or lose power after any change to the disk, lose or roll back the index, rot, fill and fail. Replies are lost.

It checks the engine's invariants after each step that changes anything, and at the end that the log replays to the running state. The checker knows only what programs wrote and read, and what the servers hold.
Each write leaves a size that no other has, so `stat` tells it what a name shows without counting as a read. It judges promises 2, 3, 6 and 7, the order in 4, convergence, and litter.
A core runs 60 scripts a second, with 330 faults. Removing any of 18 defences fails it.

It does not judge the 10 s of promise 4, or names against a plain file system, which the old `converge_test.go` does. It has one commit out at a time, and a file of two blocks in one save of 400.

About 250,000 scripts have run, some twice, on code that changed between batches. The first 5,000 found about ten faults. **Fresh seeds still find one in about 8,000 scripts, or 45,000 faults,** so the goal of a million clean ones is not met.
Shrinking leaves 3 to 14 lines, and each took a minute or two to read. The instructive ones are in `testdata/found_*.txt`.

- Most that destroyed a save were in one place: **what a change follows when a draft or a conflict copy stands between its program and the file.** Look there first.
- One was poison, after over 200,000 scripts: a layer that was lost before it was hashed passed for empty content, since that is the zero value. An append was built on zeros. A type that cannot say "empty" by accident would be better.
- Five were in working out at a start which plain files to link again. An audit would make all that reasoning needless.
- About as many failures were the checker's, mostly from a stale program that rightly goes on with its own copy.

Two seeds still fail, and I take both for the checker's. In 4032436 an editor continues its copy over a save that it had begun to overwrite. In 5008501 two devices move a file to one backup name, so the backup merges with the file that is then saved.

The old tests found what the simulator's kernel hid: it keeps nodes, and I had kept a temporary file's age on its node. Real vim found that every program running at a device's first start was taken for stale.

## Measurements

"Old" is main on the same day. The machine had 32 cores, at a load of 10 to 60 from other work, so **trust the counts**. State was in memory. Ranges are of three alternating runs.

`go test ./internal/device/files -run '^$' -bench ManySmall`, under `perf stat`. It is the cores alone: 10,000 files of 4 KiB are saved, sent, received and tidied.

| For each file | Old | New |
|---|---|---|
| Processor time, µs | 713 to 933 | 386 to 481 |
| System calls | 71 | 47 |
| In the writer's calls, µs | 188 to 265 | 145 to 194 |
| In the receiver's `Learn`, µs | 122 to 171 | 21 to 31 |

`go run ./test/savecost`, through real mounts and servers, for each save. A profile of the new writer has 30% in the core; the rest is the mount's reader, the scheduler and the network.

| Work | Writer's µs, old | New | Its calls, old | New | Receiver's µs, old | New | Its calls, old | New |
|---|---|---|---|---|---|---|---|---|
| A burst of new 4 KiB files | 1,979 to 2,120 | 1,056 to 1,505 | 141 to 235 | 116 to 204 | 786 to 867 | 302 to 471 | 39 to 40 | 22 to 24 |
| A lone new 16 KiB file | 4,085 to 4,419 | 3,271 to 4,012 | 556 to 618 | 528 to 560 | 1,671 to 1,778 | 1,004 to 1,244 | 63 | 38 to 40 |
| The same, by fsync and rename | 5,722 to 6,112 | 3,782 to 4,602 | 913 to 923 | 647 to 726 | 1,723 to 1,950 | 1,037 to 1,170 | 53 to 55 | 34 to 36 |

One earlier run on the shared disk had the new writer at 0.7 to 1.1 of the old one's time, and a 64 MiB file **slower** from write to arrival: 551 ms against 372. Nothing is hashed or uploaded until the close.

`-bench LongQueue`, with 100,000 files. The old core ran once, and the new one three times.

| | Old | New | Goal |
|---|---|---|---|
| Memory while they are queued, MiB | 413 | 107 to 117 | 100 |
| Saving them, s | 18.8 | 6.1 to 7.1 | |
| Restart with them unsent, s | 3.8 | 1.5 to 2.3 | 0.5 |
| Restart with them sent, s | 0.06 | **0.38 to 0.59** | No slower |
| Lost index, until in sync, with the snapshot at hand, s | 13.7 | 0.5 | 3 |

An idle core holds 37 MiB for them. Lost index took 3.6 s until a folder that is not current stopped keeping its view, and stopped linking what was linked already.
The restart took 3.9 s until the view was built 256 files at a time. What is left of it is a third each for writing both logs again, replay, and the view.

## Known to be wrong or missing

Under the trial build 166 of the old core's 358 tests pass. A few of those prove nothing, since their hooks do nothing. The rest need a part below, or name files that are gone.
Of 37 tests in `test/apps` that were tried, 32 pass. The campaign starts, but has had only 400 faults. These are worse than the old core, and must not reach main:

- `.vouchignore` is not read. Only the default rules hold, and only for files.
- SQLite's journals sync like any file.
- An edit in place copies the whole file, on each device. Offline, each save that reopens a file adds a layer that reads go through.
- A save on a held file can be written over by the next, and no append releases one.
- After a power cut, a save from its last second goes to quarantine even if the servers have it.
- A bad sector is tried for ever, a full disk stops a start, and the one step that meets a failing log is shown before it is written.
- After a crash or a lost index, `STATE/files` may keep names that are gone. A stray in its way is removed, and not quarantined.
- An open that the kernel made by a path which sync has just moved is not known by that path, so a stale program can overwrite.
- Servers that were restored give `ErrDiverged`, and the folder stops.
- `wire` imports `rpc`, and so `disk`, which does not build for Windows. The pure packages build for macOS only.

## What is left

The first six parts can begin at once. Each adds its own files, and a case or a call in those that it shares. New records go at the end of `kinds` in `work/format.go`, and new jobs in `Core.do`.
Each part adds its verbs to the simulator, a defence to `defences_test.go`, and takes its methods out of the trial file. An old test that names a file which is gone is rewritten or dropped with its line of the manual.

`engine` is past its limit of 4,500 lines already. So each part's decisions go in a pure package, and part 3 begins by moving `checkpoint.go`, `rewrite.go` and `mirror.go` into one.

### 1. What stays here

| | |
|---|---|
| Owns | `engine/staying.go`; `keepHere` and `release` in a rename |
| Build | A job that reads `.vouchignore` when the view changes it, and a record for `sharing.Rules`, so that former rules outlive the index. `stays` already asks `sharing.Judge`: give it the other facts. A postponed file is one that stays and is judged again. A directory that stays is a `work.Directory` with no op, and a link needs its target in `DraftState`. `sharing.Sources`, accept for a directory, `Ignored`, plain files for what stays. Reports of clashing and unportable names, and `MaxNames` |
| Old tests | `unshared`, `working_copies`, `turns`, `folding`, and the ignored cases of `sync`, `steps`, `editors` and `succession` |

### 2. Databases and held files

| | |
|---|---|
| Owns | New `engine/databases.go`; `decide` in `drafts.go`; `draftFor` in `edits.go` |
| Build | A companion is a draft with `Stays`. `database.Directory` reads bytes, so a job must answer it, and a draft waits for that as for its program's fate. A database in use needs an arrival to wait: give `view` a set of pinned revisions, as `GoBack` has. Port `held.Record` from `entry.Draft` to `work.DraftState`, with `Resumed` in the op. A save on a held file should begin a new layer, so that the earlier one is kept at no cost. A held file with no saves in it just goes |
| Old tests | `databases`, `heldsaves`, the held cases of `drafts` and `lost`, and the database tests of `test/apps` |

### 3. Large files and room

| | |
|---|---|
| Owns | `stock`, `content/bodies.go`, `engine/checkpoint.go`, `Fill` and `Hash` in both `jobs.go` |
| Build | **Edits in place.** Put only the changed blocks in `incoming/NEW`, and sync them. If nothing but the new content's own past uses the old body, rename that to `incoming/NEW.rest`, copy them in, and promote it. Every block of NEW is in one of the two at any crash, and hashes say which. Hash and upload blocks as they are written, and `Prefetch`. Flatten a long chain of layers. Keep page sums of large bodies on the disk. Holes, and the other modes of `Allocate`. Files on demand: a body that is used and not asked for, with pins as records, a budget, `Evict` and `Usage`. Give the simulator a small block size first |
| Old tests | `ondemand`, `prefetch`, `upload`, `slow_fetch`, `stream`, `unhashed` |

### 4. Damage

| | |
|---|---|
| Owns | `framelog`, `scrub.go`, `mirror.go`, `open.go`, `Stray`, `Repair` and `Quarantine` |
| Build | An audit that makes `STATE/files` match the view, quarantines strays and links a lost store back. Scrub layers and logs, and in the background. Hash a stray, and drop it if the servers have it. `patient` for bad sectors, at the one place where `read` sorts errors. A start that writes nothing on a full disk, and does not write a sound log again, which is also most of the idle restart. Refuse changes while the reserve is low, before a write can fail. Incidents as records. Bad memory: an op's sum from when it is queued, a layer's at its seal, and that fault in the simulator. A limit on descriptors |
| Old tests | `scrub`, `failing`, `recording`, `records`, `rebuild`, `unknown`, `searches`, `resources`, `flips`, `amnesia`, `backups`, `stale_ops`; `undone` goes. Then the campaign |

### 5. The servers' other answers

| | |
|---|---|
| Owns | `engine/send.go`, `learn.go`, `status.go`, `inspect.go` |
| Build | Restores: on `ErrDiverged`, turn the tree's lost revisions into ops through `resend`, and let nothing be evicted until `safe.Holds`. Send `Restored` and `ContactNs`. The brake: discarding is `Withdrawn` for a tail of the queue that the servers have refused, with its layers set aside. A refused op should leave a file that stays. Locks: the table is a cache, so it goes in the index, and an open asks outside the engine, as for `FirstBlock`. `Watch`, `Observer`, `Lag` and `ExpectRestore`, all from the view's changes. Several commits out in the simulator |
| Old tests | `diverged`, `resend`, `braked`, `deferred`, `status`, `test/brake`, and the lock tests of `test/apps` |

### 6. Names and programs

| | |
|---|---|
| Owns | `engine/nodes.go`, `stale.go`, `races.go`, `rename.go` |
| Build | Former paths with `Kernel.Fence`. A stale save that keeps its name for its own program, by `settle.NameKept`, and LibreOffice's opens. Hard links: a node with several files, whose seal queues an op for each. Inode numbers that outlast a node, directories' times, lineage across a rename over, `DropPages`. A name that stays while its next file downloads. Ask about processes outside the lock. Take a snapshot in pages, and keep the tree packed |
| Old tests | `continue`, `namesakes`, `readers`, `slowsave`, `views`, `jobs`, `succession`, `attributes` |

### 7. The switch

It follows the rest. An importer reads the old index and journal, and writes a work log with the same op ids, whose rename is the commit. Raise the old index's version, so that an older client refuses the state.
Then `core` takes the place of `files`, `content`, `index`, `record`, `anchor`, `marker`, `waiting` and `shm`; `entry` shrinks to what `outbox` needs; and `docs/integrity.md` and `docs/syncing.md` are written anew.
