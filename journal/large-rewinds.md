# A rewind of millions of files

**Problem.** One request made the whole plan, from whole revisions, under one mutex for the server. A million overwritten files took 3.8 GiB and passed the gateway's 30 s,
and the retry began again. So the remedy for ransomware failed at half the documented size of a folder, and other folders' restores waited 38 s behind it.

## Options

| Option | Verdict |
|---|---|
| Pages that are worked out separately, as a snapshot's are | Not built. Nothing leads from a name to the files that want it back, so two pages could give one name twice |
| Keep the plan in Raft, or in a table on the leader's disk | Not built. A reader could fill the servers' disks with previews |
| After a failover, make the same plan again as of its position | Not built. Locks have no history, and the rewind's own commits would have to be read around |
| **The plan holds positions, and pages read their revisions as they leave. The asker keeps the pages** | Chosen |

So a rewind has two halves. Until the last page has come, a lost leader costs a new plan, which `rewind.Fetch` asks for unaided. After that no server holds anything:
ops have ids, and each holds only while its file is as the list showed it. A command that is killed needs no record either, since a second rewind plans just what is left.

| Change | What it gives alone |
|---|---|
| A change is 96 bytes and a name, where it was two revisions | Under 200 bytes a file, which a test holds. The digests of long lists of blocks, and their expansion, went with it |
| Files are undone one at a time, on four goroutines | No chain is open beside another. Most files have one or two revisions, and need no scan |
| The first look filters by path | A directory's rewind holds only its own files, so it is the way past the limit |
| A request waits a second, then answers with an empty page and the progress | No timeout applies. Clients of the last release follow it too, since they stop only at an empty token |
| Every rewind starts as a light one, and queues only once it passes 20,000 files or 100,000 revisions | A restore waits for nobody, and no estimate is needed |
| The command and the console keep pages in a nameless file, and the device passes them through | Their memory no longer goes by the files, except those that are left |

## Measured

`go run ./test/metabench rewind` overwrites a million files in a scattered order, and reads the pages one at a time.

| Machine | Planned, against a goal of 10 s | All pages read | The server grew by, against 500 MiB | One directory |
|---|---|---|---|---|
| 32 quiet cores of an AMD EPYC | 8.9, 9.7, 9.5 s | 28, 30, 30 s | 511, 521, 564 MiB | 1.6, 1.7, 1.7 s |
| Ten cores, at a load of up to 260 | 14.8, 13.4 s | 40, 39 s | 413, 371 MiB | 1.9, 1.9 s |
| A session later, with `heap.Tighten`: three at once on 32 cores, at a load of 22 to 42, with data in memory | 10.9, 11.0, 11.3 s | 30, 30, 31 s | 637, 641, 661 MiB | 1.7, 1.8, 1.8 s |
| The same build, three at once on 32 quiet cores | 12.0, 12.5, 12.3 s | 37, 39, 38 s | 645, 641, 640 MiB | 2.4, 2.3, 2.3 s |
| Just after it, tightened for as long as the plan is kept, and walking a directory | 11.1, 10.8, 10.7 s | 35, 34, 34 s | 346, 393, 373 MiB | 0.01 s each |

So planning misses its 10 s by a tenth with three at once. In one trace, 2 s went on the first look, 7 on the files' chains and 2.5 on their order. The chains now get eight goroutines on 32 cores.
That was run only once, at a load of over 400: 10.9 s and 319 MiB, where the old build had taken 12.2 s and 640 at a load of about 200.

`heap.Tighten` seemed to gain nothing, and was nearly deleted. The collector's trace showed that it did work: the heap stayed under 430 MB while planning, and reached 648 once the pages were read, after it had ended.
The server has 150 MB live before, and the plan adds 150. It now lasts as long as the plan. It also keeps the room for garbage that there was, where it took a third of the live heap, which made a large server collect three times as often for a small plan.

The last release, run in turn with the first row, never got to the end within the 130 s allowed. About 90 s of that go on making the files, so it gave no figure. Ten million were not run.

## One directory

Its rewind scanned the folder's whole log since its time, and queued as a heavy one in any busy folder. The first look now walks the names, graves and departures of whatever has had the path, and gives up for the scan once that would be cheaper.
Only the scan can tell which times to believe after the clocks have gone back, so it is kept for that case. I expected to need a new field for it, but the folder's peak already says so.
The scan is the walk's oracle. Of 300 seeds one differed, in a cycle of directories whose cut path matched by accident.

## Checking it

The old planner was kept as an oracle for a while: 900 seeds of random histories with paths, devices, offline saves and clocks going back.
It found one bug that no existing test did. With a path, a file can be first noticed partway through its chain, and I had missed the earlier rewinds before that point.
Two seeds still differed, both with a path and a cycle of directories, where the old planner's answer went by a map's order. That order is now fixed.
Steps are now listed by directory and then by name, which spares building a million paths to sort them.

## Left

- Memory is small for each file, and not constant. Hence the limit of ten million, and two large plans at a time.
- A directory's rewind by a device that did nothing still scans the log, to say so.
