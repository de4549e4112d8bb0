# Metadata as history grows

**Problem.** Commit latency, memory and restart time should stay flat from 1 to 100 million revisions. The first release got to
55 million, where it held 2.9 GiB and fell behind, and loading more took too long to try. [docs/sizing.md](../docs/deploy.md#sizing) has
today's figures.

**Memory.** Nothing leaked. The block cache was 1 GiB and filled as the data grew. Without cgo it lives on Go's heap, which the
collector lets double. It had been raised to 1 GiB so that every table's filter and index would fit, and those grow with the data:
about 3% of it, by arithmetic. Both are read whole, hundreds of kilobytes for one lookup, so any cache only moves the cliff.

| Option | Verdict |
|---|---|
| A cache that grows with the data | Not flat, and 30 GB for a terabyte |
| Small tables everywhere, so that a missed filter is cheap, as the block index has | Tens of thousands of files on a full server. Reasoned, not measured |
| **No filters in the last two levels, and their indexes in 4 KiB blocks** | Chosen, with a cache of 256 MiB. A lookup reads about two small blocks in each of those levels whatever the size. Pebble never consulted the last level's filters anyway |

The price is CPU: once the data outgrows the cache, a commit costs about half as much again, and then stays near there. The upper
levels keep their filters, which by arithmetic outgrow the cache at about 250 GB on one server.

**Loading** is still real commits through the real server, 768 ops at a time. Two thirds of its CPU went on scouting, which
opened every table of level 0 again for each key. Taking a command's keys in order with one iterator, and compacting a backlog
in level 0 sooner, cut that to a fifth. The benchmark also fills each folder in one run, not a thousand files at a time, so less
is rewritten. Loading went from 38,000 revisions a second to 80,000 or more, on a busy machine both times.

**Restart** is Pebble replaying and flushing its memtables, 0.5 to 1.7 s by how full they were, and 0.4 s for the gate and an
election. One restart at 100 million took 5.1 s. We suspected the manifest, which could grow to 128 MiB and is read whole, and
capped it at 4 MiB; later ones took no longer than at 1 million. The machine was also overloaded for the slow one, so the cause is not proven.

**What went wrong.** The first run to 100 million, at a low priority on an overloaded machine, kept up its rate with a median of
0.8 s, which said nothing about the server. A run on an idle machine was stopped by our own time limit before it got there: 32 cores
loaded no faster than 8, and we did not find out why.

**The tail, a second time.** The benchmark had two faults. Its 256 clients could not offer 8,000 a second once a commit took 32 ms, so a short
stall became a queue in the generator: that gave a median of 1.7 s at 100 million. And it measured the sizes many minutes apart, on a
machine whose load changed. It now keeps each size, and measures copies in turn. No idle machine was to be had for the 40 minutes of loading. On
a busy one, six rounds gave these p99s, in ms:

| 1 million | 87 | 161 | 51 | 63 | 27 | 267 |
|---|---|---|---|---|---|---|
| **10 million** | 81 | 127 | 60 | 63 | 57 | 153 |
| **100 million** | 667 | 137 | 73 | 38 | 601 | 1,012 |

What certainly grows is CPU, by 1.6 to 1.9 times in calm rounds: a third of it at 100 million is scouting, and a quarter is the applier finding
each file's head, both mostly in blocks that miss Pebble's cache. So the largest size runs out of processor first. Compaction stayed at 12%.

**On a quiet machine at last.** We had hoped that the load explained the tail. It explained the smaller sizes' only: their p99 settled at 19 to 28 ms, while
100 million gave 4,977, 66 and 99. Its 700 µs at 8,000 a second is 5.6 of the server's 8 processors, so it queues where the others do not. The first round
began with 5,605 commits a second and was still catching up 30 s later, with one commit of 10.6 s. Its files had lain unread for two hours, so we take that for
a cold page cache, but did not measure the reads. If so, it is the figure that matters for a server whose data is larger than its memory.
Loading took 17 minutes on six cores.

## Filters after all

**Problem.** The p99 at 100 million was three to five times that at 1 million, and the goal 1.5. **It has not been timed again:** there was neither an idle machine nor the disk. Table reads were counted at
25 million (5.1 GB) instead, with `perf stat -e syscalls:sys_enter_pread64` over 5 s of `metabench data`, compactions included. Times are at a load of 26 to 60.

| | Reads for each commit, 1 million | 25 million | µs, 1 million | 25 million |
|---|---|---|---|---|
| Before | 0.6 | 5.9 | 347 to 382 | 489 to 519 |
| [Scouting every read](metadata-cost.md#ending-the-pause), on tables without filters | | 6.8, 6.9 | | 554, 584 |
| And filters on every level (**kept**) | 1.2, 1.3 | 2.05, 2.05 | 370, 404 | 477, 499 |

The benchmark has one server, so scouting saves it nothing: it moves the reads from a shard's applier, which takes ops one at a time, to before the proposal. With three replicas it also makes each read once and not three times.
We did not find out why the smallest size now reads more.

The first section rejected filters because they grow with the data and are read whole. Both still hold, so the cache now grows by an eightieth of the tables' size, up to 2 GiB, which is 170 GB of data. Past that, lookups
leave the last level's filters unread, as before. That level has 6 bits for a key and not 10. Only lookups for keys that are likely absent use it, so the filters of revisions, which are most of the bytes, are never loaded.
**The price is that memory is no longer flat:** 1,026 to 1,065 MiB at 25 million against 826 to 861, the larger cache of values included. Tables of earlier releases gain filters as they are compacted.

| Not built | Why |
|---|---|
| The head in the node | Saves one of the two reads that are left, 14% of the time at 25 million. It stores every living revision twice, in a new format |
| Block references written blind | A filter already answers for a new block, and usage needs to know that it is new |
| No memo lookup when the parent is the head | An op that came before its parent, or an id used twice, would get a second outcome |
| Filters in a mapped file of our own | One cache line for a lookup and no cliff, but a flipped bit would say "absent" unless each line had a checksum |

A gateway asks for the heads of all its folders when a leader changes. One iterator over the sorted keys took 1,000 of them from 7.2 ms to 4.7.
