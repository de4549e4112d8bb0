# The device's index lives in memory

## The problem

The index names every file, its checksums and the queue of unsent changes. Four goals pull on it:

- mounted and syncing within 1 s of a crash with 100,000 files, and under 40 MiB idle;
- a folder of 1,000,000 files;
- no fsync for each file;
- it is as mortal as the files: a full disk, a failed fsync, a flipped bit, a rollback or a deletion must cost
  no work and cause no panic, with the client stopped **or running**.

## Options

None of the first three was built. They were ruled out by the last goal, not by a measurement.

| Option | Why not |
|---|---|
| Pebble, as on the servers | It treats a failed write or fsync of its log as fatal. A full laptop disk is routine. |
| bbolt | No checksums on data pages, and it maps the file, which bypasses the disk seam and turns a truncated index into SIGBUS. |
| Our own sorted runs on disk, with a cache | Every lookup can then fail, under the core's lock, and rot found while running needs a rebuild under open files. That puts an error path in every line of the core. |
| A Go map of structs, with a log | Simple, but a struct with its slices is several hundred bytes a file, and the collector scans all of it. |

**Chosen:** an ordered map packed into byte pages, all in memory. The files on disk are only a way to get it back.
Reading cannot fail, so the core has no error path for it. Any doubt about the files (a failed write, a failed
fsync, a changed inode or length) has one remedy, which is to write them anew from memory.

The price is memory in proportion to the number of files, about 180 bytes each. At a million files that is more
than a disk-backed index would need. We took that trade: the goal for memory is set at 100,000.

## Details that matter

- **One tree stored instead of three.** An entry holds the local, last agreed and remote state. When they agree,
  which is nearly always, only the local one is encoded.
- **Names are not stored twice.** The name table's key is directory, a 62-bit hash of the name, and file id. The
  hash doubles as the directory cookie, so a listing needs no handle. Its upper bits come from the case-folded,
  normalised name, so names that would clash on Windows or macOS are neighbours and cost nothing to find.
- **A witness outside the index** holds the last position known to be durable. It is written after the fsync and
  never synced itself, so it can lag but never lead. An index that ends before the witness was rolled back or has
  rotted; one that merely has a torn tail does not. A rebuilt index starts a new lineage, or its own progress would
  soon pass for the lost one's.
- **A spare copy** is appended to after each successful fsync of the main one, and is not synced itself. One
  flipped bit then costs nothing, where it would otherwise send every unsent save to quarantine. The spare is also
  the room for a rewrite on a full disk.
- **Changes are written at once and synced later.** A killed client loses nothing. An fsync by an application
  syncs the index; otherwise a background round does, within a second.

## Figures

`go test ./internal/device/files -run '^$' -bench LargeFolder -benchtime 1x -cpu 8 -files N`. The core alone, files
kept on demand, 20-byte names, a tenth of them in one directory. One run each on a 32-core VM at a load of over
100, so times are upper bounds and only large differences mean anything.

| | 100,000 files | 1,000,000 | 1,000,000, one flat list of pages |
|---|---|---|---|
| Live heap | 18 MiB | 179 MiB | 176 MiB |
| Open | 38 ms | 0.54 s | 3.4 s |
| Take in a snapshot | 2.3 s | 22 s | 29 s |
| List the large directory | 34 ms | 0.43 s | 0.59 s |
| Rename that directory | 0.2 ms | 0.2 ms | 0.2 ms |
| Status | 0.1 ms | 0.1 ms | 0.1 ms |

The last column also allowed a log of half the table's size before a rewrite, against a quarter now.

At the limit of 2,000,000: 356 MiB, open in 1.5 s, a snapshot in 36 s.

## Idle memory

The goal is 40 MiB resident with 100,000 files. The first figure was 51 to 57, and more after a burst. Each row is the
whole client on a real mount, 10 to 15 s after it went idle; single runs, which differed by about 1 MiB.

| MiB | Private | The program's pages | Resident |
|---|---|---|---|
| After a restart, at first | 25 to 32 | 23 | 48 to 55 |
| After rebuilding a lost index, at first | 52 | 24 | 76 |
| After a restart, with the changes below | 23 | 23 | 46 |
| After rebuilding a lost index, with the first two | 36 | 25 | 61 |
| After a restart, linked without the servers, before the changes | 24 | 12 | 36 |

A heap profile now shows the index and next to nothing else: 16.7 MiB of pairs and 0.8 of page headers.

- **Pages lie in slabs of 64 KiB,** and are copied into new ones in a lull once a tenth of the table has moved out. One
  at a time they lost 6% to size classes, and after a burst each kept a span of garbage resident. A packing copies the
  table, a chapter to each hold of the lock, and for a moment needs twice its room.
- **The heap is trimmed** after an eighth of its size in garbage, or 2 MiB, where it was a quarter or 16 MiB. The next
  save faults those pages in again.
- **The store's maps are made anew** after a large sweep. They had kept 4.7 MiB.
- **The package runs a client that is linked without the servers.** Go runs every linked package's initialiser: 233
  against 125, for Pebble, Prometheus, Sentry and gogo/protobuf. They allocate little, but the kernel maps the program
  in runs of 64 KiB or more around each page that they touch. The cost is a second program in the package.

**The program's own pages are unmapped after each busy spell,** along with the heap's garbage. We had ruled that out, because
they are clean and the kernel can take them back anyway. But a process that maps 25 MiB to use 6 makes the kernel guess, and
the goal is stated in resident memory. They stay in the page cache, so the next save pays minor faults and no reads.

| `vouch device`, 100,000 files, MiB | Private | Program | Resident |
|---|---|---|---|
| Read from the disk, as after a boot; before | 23 | 25 | 48 |
| After | 24 | 6 | 29 |
| The same, just after one save and one `wait` | 24 | 14 | 38 |
| Just built or copied; before | 23 | 33 | 56 |
| After | 23 | 25 | 48 |
| With the client linked first | 24 | 19 | 43 |

**A program that was just written still misses the goal.** Recent kernels cache it in pieces of up to 2 MiB and map a whole
piece at the first touch, so an idle client's few hundred pages bring back most of the file. Its code was spread over six
pieces, with Pebble in the middle, and now lies in four. Constants and the runtime's tables take five more wherever the code is.
The shell that guards the mount adds 1.7 MiB to each figure. What we tried or ruled out:

| Option | Result |
|---|---|
| Drop `html/template`, whose use of reflection stops the linker from pruning methods | The program shrank from 31 to 26 MiB, and resident memory by 2.5. Not worth rewriting the console |
| Compress the index | About 100 of its 173 bytes a file are hashes and random ids, by count. Perhaps 5 MiB, for a decompression on each access. Not built |
| Share the prefixes of the name table's keys | 1.3 MiB by count, for a new stored format. Not built |
| Forbid huge pages in the program's mappings | No change: the pieces are mapped page by page |
| Cut the mappings into 64 KiB areas, which bounds what one fault maps | It would change the figure and free nothing, since the pieces stay cached whole. Not built |
| Evict the program from the page cache | Frees real memory, but the next save would read its code from the disk. Not built |

## A crash after a burst

Recovery costs what was in flight, about 20 µs a file, and a file stayed in flight until the next tidying: up to ten seconds of
a burst. A device that had just written 100,000 files took 1.3 to 3.5 s to come back, against 0.12 to 0.17 s from idle.

| Change | Why |
|---|---|
| Tidy whenever 8,192 sent files wait for it | A burst's rounds sync the whole disk already, so it only moves work earlier |
| Rewrite the journal once half of its drafts are forgotten | It went by size alone, so after a backlog it replayed 100,000 finished drafts: 0.9 s |
| Decode each entry once, and log no new name for a file that has kept its own | A quarter of the rest |

What cannot be bounded is saves that are not sent yet. With 100,000 of those, written offline, the mount took 2.4 to 3.4 s on a busy
machine (3.4 to 4.3 before), spread evenly over the journal, the queue and the entries. Mounting first would need every call to
wait for its own entry's recovery. Dropping such saves from the journal would take away their second record. Neither was built.

Each file that the kernel still has cached costs about 280 bytes more. After a burst the runtime keeps several MiB of
its own tables, in proportion to the largest heap that it has had.

## Wrong guesses

- We estimated that shifting one flat list of pages at each split would be negligible. At a million files it was
  a quarter of a snapshot's time. Pages are now grouped in chapters of 256.
- Comparing a file's length with what we had written was meant to catch a rollback under a running client. It does
  not if the client appends before it looks: the write restores the length and leaves a hole. A test found this.
  Each sync now also reads back the bytes that ended the file at the previous one.
- We expected decoding entries on every access to dominate small-file work. It was about 40 µs of 290 for each
  file. Recent entries now stay decoded, but creating the body (`openat`) costs far more than the index does.
