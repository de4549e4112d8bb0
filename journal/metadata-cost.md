# What a commit costs the metadata servers

**Goal.** At most half the CPU of a three-node etcd doing compare-and-swap. **Result: on the line: 0.44 to 0.51 of
etcd 3.7's over six runs at 8,000 commits a second, for 5.5 ms more than etcd at the median.** The last figures are under [Rounds](#rounds).
The sections before it are how the first release got to 0.62.

**Method.** `go run ./test/metabench cost --length 5s --etcd PATH`, with `GOMAXPROCS=8`, on an otherwise idle
32-core AMD EPYC virtual machine. Three server processes on loopback and one disk; CPU is their user plus
system time. Saves are skewed over 2,000 folders, 30% create a file, and every answer is checked. Vouch uses
mutual TLS and pushes every commit to two followers. etcd has no TLS, no watchers, 200-byte values, and every
request sent to its leader. Cells are microseconds for each commit: the median and range of three runs.

| | 8,000 offered | 256 clients, flat out | Commits a second, flat out |
|---|---|---|---|
| First version | 1,013 (980–1,031) | | |
| With a cache of values | 842 (821–856) | 414 (411–446) | 34,000 (33,700–40,700) |
| And scouting (**kept**) | 845 (815–869) | 376 (371–383) | 38,200 (36,000–40,700) |
| And a 1 ms sleep in the Raft loop | 679 (672–683) | | |
| etcd 3.4.16 | 1,040 (1,027–1,041) | 1,202 (1,130–1,225) | 7,900 (7,900–8,600) |
| etcd 3.7.4 | 696 (679–698) | 519 (489–532) | 13,500 (12,900–13,800) |

At 8,000 a second, p50 and p99 were 3.4 and 6.9 ms for Vouch, 13.2 and 34.3 ms for etcd 3.4, and 3.5 and 8.4 ms
for etcd 3.7. The first row is an earlier commit, so it also lacks a few minutes' other changes.

## What was tried

**A cache of values.** Lookups in Pebble were a third of the first profile, and 70% during a bulk load. A
direct-mapped array with no pointers now holds the shard's state, folder heads, tree nodes and recent log
entries. Its 64 MiB also makes Go collect garbage less often; the two effects were not separated.

**Scouting.** The lookups that remain are for keys that are absent: the op's id, its block, its name. Pebble
has to visit every level for those, and skips the filters of the last. The leader now makes them once, before
proposing and in parallel with other commits, and sends one bit for each. A replica believes a bit only if it
has seen every write since and none touched that key. It gave 9% at saturation and nothing at 8,000 a second,
where these few keys are all in memory. It should give more on large data, where each is a read of a table,
but that was not measured.

**Wrong guess.** The first profiles came from an overloaded machine, where queues make large batches and
storage is two thirds of the cost. On an idle one at 8,000 a second, each of 16 shards gets a commit every
2 ms, nearly every commit is a Raft entry alone, and over half the cost is waking threads, small writes
and fsyncs. That is why the cost more than halves under load, and why the storage work above barely shows.

**Pebble's settings.** A wider index block, more compactions and a lower threshold for level 0 made no clear
difference at 3 million revisions. The cache was raised to 1 GiB because at 100 million the filters and indexes
alone would overflow 256 MiB. That was [the wrong cure](metadata-growth.md).

**Not tried.** Writing block references blind, one key for each block and file, would save a lookup for each
new block and turn every presence check into a scan. Sending followers the leader's writes instead of the ops
would save them all their lookups, but the leader would have to decide commits on top of uncommitted ones.

## Large folders

`go run ./test/metabench features`, once, on a shared machine with `GOMAXPROCS=6`:

| In a folder of 1,000,000 files | Time |
|---|---|
| Create them, 768 to a commit, one commit at a time | 74 s |
| Snapshot, with a save between pages | 13.8 s |
| History of one file; of a directory of 100; of everything | 3 ms; 1.5 s; 3.8 s |
| Plan a rewind of one file's saves; of everything | 3 ms; 17.5 s |
| Add 120,000 devices, 24,000 folders and 360,000 memberships; list the devices | 5.5 s; 0.2 s |

A snapshot is one random lookup for each file. A directory's history reads the folder's whole retained log.

## Pacing

A round of proposals costs every server a fsync, packets and wake-ups, however few commands it carries. So in the first release a busy
server spaced its rounds out: not at all below 1,000 log entries a second, rising to the full pause at 5,000, and
never after a round that was already large. Between rounds, commands wait in a channel that nobody is watching, so
they wake no thread. Followers also apply in batches, once a tick; that costs no save anything, and all rows have it.

The same command and kind of machine, at 8,000 commits a second offered, alternating; each cell has all three runs.

| | CPU for each commit, µs | Of etcd's in that round | p50, ms | p99, ms |
|---|---|---|---|---|
| No pause | 720, 684, 707 | 0.78, 0.69, 0.69 | 2.7, 2.6, 2.7 | 9.4, 8.5, 8.8 |
| Up to 6 ms | 511, 491, 479 | 0.55, 0.50, 0.47 | 6.5, 6.4, 6.3 | 13.9, 13.4, 13.2 |
| Up to 10 ms (released) | 403, 412, 458 | 0.44, 0.42, 0.45 | 9.0, 9.0, 9.3 | 18.5, 18.1, 19.1 |
| etcd 3.4.16 | 926, 988, 1,026 | | 8.2, 10.0, 11.4 | 27.3, 25.1, 28.0 |

A first attempt, at 3 ms, was left out because it slowed every save at peak and still missed the goal. The kept one
adds 10 ms to a p99 whose goal is 500, which nobody can notice, and nothing on a quiet cluster.

**What it costs elsewhere.** Clients that wait for each answer get fewer: 256 of them fell from 36,300–41,500
commits a second to 26,500–27,300 at 6 ms. That was not measured at 10 ms, where it must be lower still. It is a
limit on those clients, not on the server, whose CPU for each commit fell too. On a machine starved of CPU (a load
of over 100 on 32 cores), both builds fell behind at times. In three alternating runs the p99 was 0.4, 1.3 and 1.9 s
without the pause and 1.5, 1.2 and 1.0 s with it; but the p50 was 14, 14 and 42 ms against 1,170, 19 and 510, and earlier
runs leant the same way. We did not find out whether that is pacing or noise.

## Rounds

Against etcd 3.7 that was still 0.62. The profile had no peak: inserting into Pebble's memtable 14%, scouting 20%, allocation 12%,
system calls 11%. Much of it was paid once for each commit although a round already held several for the same shard.

- **One command for each shard in a round.** Pacing moved from the Raft loop to `meta/rounds.go`, where commits are still
  commits. They share a log entry, one scouting iterator and one goroutine's stack. The first caller sends the round off, so
  a lone commit gains no hand-off, and a lone caller never waits however fast it calls. Scouting fell to 8%.
- **Changes gather in a map,** and reach Pebble once each and in order, without an indexed batch.
- **Followers apply twice a second,** not ten times, so hot keys are written once. At first every shard did so on the same tick.
  That burst took the p99 to 19 ms at a 5 ms pause; taking turns brought it to 12.
- **Level 0 is compacted half as often.**

`GOMAXPROCS=8 go run ./test/metabench cost --length 8s --rates 8000 --etcd PATH`, on an idle 32-core AMD EPYC virtual machine,
three alternating rounds. The changes were measured together, and not one by one.

| | CPU for each commit, µs | Of etcd 3.7.4's in that round | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 399, 417, 396 | 0.61, 0.65, 0.60 | 9.1, 9.3, 9.2 | 18.7, 18.6, 18.6 |
| Up to 5 ms (`metadata-cost-short-pause.patch`) | 372, 379, 363 | 0.56, 0.59, 0.55 | 5.7, 5.9, 5.7 | 11.7, 11.8, 11.4 |
| Up to 10 ms (**kept**) | 312, 321, 291 | 0.47, 0.50, 0.44 | 8.7, 8.8, 8.5 | 17.9, 18.0, 17.4 |
| etcd 3.7.4 | 659, 645, 657 | | 3.4, 3.0, 3.2 | 9.1, 8.1, 8.2 |
| etcd 3.4.16 | 1,044, 969, 1,007 | | 12.2, 9.2, 10.5 | 85.7, 26.9, 43.7 |

We wanted both the goal and the shorter pause, and could have one. Three milliseconds in a budget of 500 cannot be noticed, so
the goal won. The pause does begin later than it did: at 1,000 calls a second to one server, where it was about 330, and it is
whole at 2,500. So more servers for the same load also means less waiting.

| Tried, on a busy machine | Result |
|---|---|
| Asking for huge pages under the heap | 2 to 4%, with under a third of the heap getting them. Not worth a raw system call |
| An eight-way cache of values, in place of the direct-mapped one | No clear change. The misses are files that have not been saved lately |
| A 12 MiB memtable; starting rounds on the wall clock, so that servers' fsyncs coincide | Lost in the noise |

**Wrong guess.** Sorted keys were meant to make the memtable cheap, but Pebble's skip list starts again from the top whenever the
next key is not adjacent, so inserting is still about a tenth. **Not tried:** counting blocks with a merge operator, which saves
one lookup in three but changes the stored format; and sending a round at once to only one follower.

**Looking for margin, and finding none.** Measured again with 10 s runs, after events began to share packets and with a generator
that no longer caps the saves in flight at 256:

| | CPU for each commit, µs | Of etcd 3.7.4's in that round | p50, ms | p99, ms |
|---|---|---|---|---|
| Up to 10 ms (kept) | 327, 307, 318 | 0.51, 0.48, 0.48 | 9.2, 9.2, 9.3 | 22.8, 17.8, 18.2 |
| Up to 6 ms | 347, 351, 351 | 0.54, 0.54, 0.53 | 6.7, 6.7, 6.6 | 13.1, 12.9, 12.8 |
| etcd 3.7.4 | 645, 645, 661 | | 3.4, 3.3, 3.4 | 10.7, 9.7, 10.3 |

Those two points put the rounds' own cost at about 50 µs of the 317, so neither a longer pause nor sending to one follower at a time
can give much. The rest is paid for each commit, three times over, and has no peak: the memtable's skip list 15%, flushes and compactions
12%, scouting 11%, allocation 11%. Fewer keys for each commit than today's six would cut the first two, and needs a new stored format.
On a starved machine the ratio was 0.83, because a queue makes etcd batch too.

## Ending the pause

**Problem.** The pause bought half of etcd's processor time with 9.2 ms at the median, against etcd's 3.4. The new goal was etcd's median at two thirds
of its time. **Result: the median is missed, and the processor time is on the line.** Three alternating rounds of 10 s, at a load of about 10 on 32 cores. The machine was slower than for the sections above, etcd included.

| | CPU for each commit, µs | Of etcd's in that round | p50, ms | p99, ms |
|---|---|---|---|---|
| With the pause | 528, 549, 580 | 0.57, 0.65, 0.66 | 10.0, 10.3, 10.6 | 18.2, 18.7, 265 |
| Rounds at least 2 ms apart | 699, 676, 639 | 0.75, 0.79, 0.73 | 6.2, 5.6, 5.2 | 12.0, 10.8, 15.2 |
| At least 3 ms (**kept**) | 545, 601, 556 | 0.59, 0.71, 0.64 | 5.3, 5.8, 7.0 | 9.5, 10.7, 33.3 |
| etcd 3.7.4 | 930, 850, 875 | | 3.7, 2.8, 4.8 | 14.3, 9.7, 21.9 |

Three more pairs at a load of 15 to 45 showed no difference between the two gaps. Every other figure in this section, and in [slow-leader.md](slow-leader.md), is with 2 ms or none, at a load of 40 to 130. There both systems batch more: Vouch's median was under half of etcd's (9 to 13 ms against 25 to 36), at 0.83 to 0.92 of its processor time.

With the pause simply deleted, the three servers made 30,000 futex calls and 27,000 writes a second for 8,000 commits, and used 727 to 946 µs for each, against 439 to 549 with it. A commit passed
through a goroutine of its own, the Raft loop, the log writer, Pebble's flusher, the loop, its shard's applier, its own goroutine again and a connection's writer. Each step woke a thread.

| Change | Why |
|---|---|
| **A round leaves when the last has ended,** or after 4 ms | No rate is measured. Slow disks and networks make larger rounds by themselves, and a lone commit never waits |
| **A lock in place of the Raft loop** | The reader that has a message, or the writer that has synced, acts on it and sends the answer itself |
| **Commits are taken on the connection's reader,** and answered by whoever applies them | No goroutine, context or channel for each |
| **One goroutine applies a round's shards in turn,** for up to 2 ms, and then writes each gateway once | It replaces the linger's timers. Events and replies share a packet |

Those four were built together, since each alone leaves the same thread to be woken by the next. In one set of runs at a load of 45, the release took 439 µs, no pause 727, and these 520. With all
of this section, futex calls were 12,400 a second and writes 8,100.

**A floor between rounds, at first of 2 ms,** while commits come in company. On a disk that syncs at once, rounds that clock themselves came so fast that a commit cost 612 to 665 µs. Alone, the floor gave 520 to 451,
448 to 426 and 474 to 446 in three pairs.

**The fleet's profile was not the benchmark's.** The benchmark's 50,000 files fit the cache of values. On the fleet, 20 to 23% of a server was the applier reading nodes, entries,
names and brakes from Pebble, on every replica, one op at a time, with the commit waiting. So scouting now makes those reads too, and **sends the values along**, except those in the leader's own cache. A replica believes
a value by the rule that it already had for absence. Old replicas ignore the field, and nothing stored changes. The cache became a ring of records, since a busy device's brake never fitted a slot of 254 bytes. A server that
led nothing then spent 0.10 cores on such reads, where one had spent 0.33 to 0.39. Each replica's cache still had its own seed in that run, so some of those were values that only the leader held; they now share one hash.

| Tried or weighed | Result |
|---|---|
| Huge pages under the whole heap | 187 to 234 µs without, 198 to 207 with, in three simultaneous pairs, and 250 MiB more memory. Left out |
| Memtables of 16 and 8 MiB | 274 to 314 and 294 to 336 µs, against 270 to 303 at 32. The skip list's misses only move to level 0 |
| Two threads for each server | 368 against 448 µs, one pair. A burst needs the others |
| All shards led by one server | A third of the rounds, by arithmetic, but one machine would be full at twice the peak, and its death would stop every shard |
| A round to one follower at once, the other later | A third fewer fsyncs, by arithmetic. It gives up the comparison that [finds a slow server](slow-leader.md) |
| Scouting by a dry run of the commit | Needs no list of keys, but decides each op a fourth time, on a view that may not match the cache |

**Distance to the floor.** The estimate of the floor is 110 µs. What is left has no peak: deciding 14%, the memtable 12%, scouting 12%, Pebble's log and its fsync 12%, the scheduler 12%, sockets 9%.
Rounds have a fixed cost: on a quarter of the fleet, at 2,000 commits a second, the three servers used 2.85 cores, and a commit spent 5.4 to 6.3 ms inside one. The next things to try are a log file of our own, written by the
goroutine that syncs it, and sending followers the leader's writes, which is exact whenever a shard has one round in flight.

## A second look, at the fleet's profile

**Result: a few percent, and within the noise.** At the peak a commit cost 700 µs. By what each sample was for, the profile has no peak:

| % of the three servers | |
|---|---|
| 30 | Reading Pebble: scouting 8, the record of damage 4, devices' sightings 3, heads 2, recalled brakes 2, alarms 2 |
| 19 | Writing it: the memtable 7, flushes and compactions 7, its log 5 |
| 7 | Decoding entries, nodes and states, each three or four times for an op |
| 1.4 | Asking each of 24 gateways' selections about each commit |

| Change | Alone |
|---|---|
| A replica knows every key of the table of damage, which nearly every commit asked about in vain. The scout asks for a brake with its other absent keys, since a plain `Get` ignores the last level's filters | 871, 845, 773 µs became 854, 776, 748, in alternating runs of 4,000 small saves a second |
| Followers are listed by folder | Not timed: it needs many gateways |

Nothing else of that size is left that keeps the formats. The large step is still for followers to take the leader's writes: two of the three decidings, about 14%.
A quarter of these machines' time is the network's, so more cores for the role would do more for the median than any of this.

## A third look, at packets

**Problem.** On the fleet a metadata machine was 73% busy: 1.9 cores for the server, and 1.0 for a network that costs by the packet. A round trip to it took 7 to 9 ms, and 1.2 when idle. A commit passes two.
**Result: a quarter fewer packets and up to 9% less processor time, and 15% less of both again where rounds are slow. That is far from a half.**

### The count

For each server, at `workloads/many-commits.toml`'s 8,100 commits a second on 24 gateways, where each leads 2,700. Calls and keys were counted by a throwaway patch, in single runs on a busy machine, and some at a fifth of the load.

| A second | Before | The floor | |
|---|---|---|---|
| Rounds | 290 | | |
| Syncs | 870 | 870 | Its own rounds, and both peers'. All shards already share each |
| Raft's writes, and as many reads | 2,000 | 1,160 | Each read of a shard or a lease cost a round of beats |
| Bare TCP acknowledgments of those | About one in four on the fleet | 0 | Each connection carried data one way |
| Commits arriving | 2,300 | 2,300 | One gateway's are 9 ms apart, so waiting for company gains little |
| Writes to gateways | 2,300 to 3,500 | About 12 a round | Replies and events already share them |
| Brakes recalled | 550 | Near 0 | Once for each connection, so only short runs have many |
| Other calls | 550 | | Marks, leases, and timing the events' queue |
| Keys written, for each op on each replica | 7 | 6 | |
| Reads of Pebble, for each op on each replica | 2 to 3 | 1, on the leader | Counting activity read each new revision back, on every replica |
| Allocations, likewise | 190 | | A quarter are keys and decoded revisions. The rest has no peak |

The load's fixed part is half of the cost: a fifth of the commits took 2.1 cores, and all of them 3.4.

### The changes

| Change | Alone |
|---|---|
| **Beats, votes and replies go back along the peer's connection.** That direction is empty, so they wait behind no entries, and carry TCP's acknowledgments | Reads are confirmed while 2 MiB crawls at 10 kB/s; before, the leader was deposed. Packets were not counted alone |
| **A read passes with the next entry of its shard,** or shares that round's beats | Not told from noise at a fifth of the load, where a shard has an entry in one round of four |
| No heartbeat or mark for a gateway that has just had an event or a reply | With a shared echo that was later dropped, writes to gateways fell from 1,440 to 1,130 at a fifth of the load. Marks fell from 144 to 82 there, and to about 45 at the whole |
| Activity is counted from the cache of values | Reads of revisions fell from 1,360 to 11, and of brakes from about 1,800 to 350. They were 5.5% of the fleet's profile |
| Followers apply one shard at a time, and compactions use half of the processors. Go looks at the network only when one is free | Not measured alone |
| A deletion's neighbouring names are scouted | Not measured alone |

A separate connection for beats was the plan. It would have needed the restart gate to order two connections. A batch that comes back is believed only if it names the run that last spoke on the peer's own connection, so the gate's rule is as it was.
Beats that overtake entries had a trap: the library sends its probe again for each answered beat, which made 105 copies in 10 s. A repeat now carries no entries.

All together, on an idle 32-core AMD EPYC virtual machine, with each metadata server held to two processors, in three alternating runs. The shared echo was in these, and saved about 190 calls a second.

| | Before | After |
|---|---|---|
| µs a commit, over the whole run | 552, 557, 552 | 507, 507, 502 |
| Cores a server, in its middle 10 s | 1.31, 1.38, 1.38 | 1.38, 1.34, 1.31 |
| Packets a second, for each server | 23,200, 24,600, 22,300 | 17,800, 17,900, 17,100 |
| Threads' sleeps a second | 7,100, 6,800, 6,800 | 8,100, 7,700, 7,600 |
| Committing, ms: half | 14.0, 13.5, 13.4 | 11.9, 11.5, 11.5 |
| 99% | 100, 76, 76 | 55, 49, 51 |

The two figures of processor time disagree. I did not find out why. Take the gain as between none and 9%.

### Slow rounds are further apart

On the fleet a round takes 11 to 37 ms, and another left every 4. Now the next waits for half of what the last one took, up to 8 ms. Where rounds take under 8 ms nothing changes.
On the same machine, on the bed with 12 ms between zones, at a quarter of the load on 12 gateways, in three simultaneous pairs:

| | Every 4 ms | By the last round (**kept**) |
|---|---|---|
| The three servers' cores | 2.26, 2.29, 2.10 | 1.94, 1.94, 1.76 |
| Their packets, in thousands | 211, 212, 214 | 175, 175, 177 |
| Committing, ms: half | 46.2, 45.9, 45.2 | 49.0, 48.0, 47.7 |

So it costs 2.5 ms where rounds are slow by distance. It was kept for where they are slow by load: there 15% less work should shorten two round trips by more than that. **The bed cannot show this,** since its network does not use the servers' processors.

### On the fleet

One run each of the peak, on one crowded set of machines. The later build has other roles' changes too, and its metadata machines lost more to their hosts.

| | `07e4f053` | `cafc7c7b` |
|---|---|---|
| Packets a second, for each metadata machine | 13,900 | 9,900 |
| % in the kernel; stolen | 27; 8 | 24; 20 |
| µs a commit | 862 | 903 |
| Committing, ms: half | 116 | 108 |

**So the packets fell, and no gain in processor time or in the median can be claimed.** The spacing of rounds was not run alone there. Larger machines for this role are the next thing to try.

### Not built

| Idea | Why not |
|---|---|
| One echo for all the shards on a connection | Built, and dropped: gateways are judged by those round trips, which must be independent |
| Followers take the leader's writes | About 12% of the server, by the profile. The leader would decide on top of what is not committed, and one bad machine would write all three copies |
| A log file of our own | About 5%, and a new format for everything that guards against rot |
| An answer before applying | The outcome is what applying decides |
| Recalling brakes only after four harmful ops | 4%, in short runs only, for a looser safety rule |
| Each round to one follower first | Half of Raft's packets, but no second chance on uneven machines |
