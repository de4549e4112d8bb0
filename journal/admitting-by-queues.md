# Admitting by queues, and wasting no work

Seven changes to [admission](admission.md), each with a test that fails without it. What is left of it is in [credit.md](credit.md).
Runs are on eight or ten cores, with data in memory. *Quiet* ones had a machine to themselves, and alternated. The others are single, at a load of 50 to 230.

## A shard's limit took slowness for a queue

It shrank towards two commits while they took 40 ms more than twice their best. A slow disk needs more in flight, not fewer.

| Signal | Verdict |
|---|---|
| None: only the ceiling of one second's commits | An earlier trial: it cures the slow disk, but a starved gateway's p99 from the acknowledgment went from 1.6 s to 7.4 |
| Learn the best time again | An earlier trial: 1.7 s with the slow disk |
| The round trip, less what the leader says that replicating took | Not built. It sees every queue, but takes distance for one, and errs towards shrinking |
| **Add up the waits for processors** | Chosen. It misses queues in sockets, where the ceiling still holds |

A gateway sends a probe to the back of its run queue, at most every 20 ms and only while commits come. The leader does the same, adds the wait for its round and for its applier, and tells each reply.
The limit shrinks only once a commit that was let in *after* the first late one ended is late too, so a stall shrinks nothing. That rule needs no constant, and replaced the best times, their drift and two thresholds.
It starts from what is in flight. Starting from the ceiling had needed steps so large that two round trips reached the floor.

Quiet, three runs each, with all but the shared questions. Of those, only the signal acts in the first row; alone, on the busy machine, it gave 148 ms for 9,561. Bursts are `tenfold-*.toml` cut to 3 s.

| ms | Before | After |
|---|---|---|
| The peak's busiest folder, unscaled, with block servers' syncs 45 ms slower: p99 | 11,847; 10,830; 10,874 | **145, 142, 143** |
| `tenfold-shards`: p99 | 14,865; 11,594; 10,664 | 9,636; 8,457; 7,900 |
| From the acknowledgment | 170, 132, 133 | **344, 284, 550** |
| `tenfold-gateways`: p99 | Did not end in 75 s; 39,626; 46,623 | 38,870; 39,308; 44,381 |
| From the acknowledgment | Likewise; 483; 3,429 | 1,323; 1,389; 2,392 |
| `tenfold-few-folders`: quiet folders' p99 | Did not end; 817; 2,405 | **Did not end; 3,798; 2,593** |

A starved shard carries more, and delivers later. **A starved gateway's quiet folders are worse off.** More runs of the last row, with a burst of 2 s, four at a time, on a host that was sometimes busy:

| Quiet folders, ms | Did not end in 55 s | p50 | p99 |
|---|---|---|---|
| Before | 4 of 12 | 73 to 553; median 129 | 570 to 4,748; median 1,313 |
| After | 2 of 6 | 92 to 954; 523 | 1,685 to 4,638; 3,160 |
| After, with the probe counted nine times and not three | 0 of 6 | 256 to 3,121; 413 | 1,513 to 7,510; 1,991 |

A trace shows why. With a fifth of a core the probe waited 2 to 18 ms, while the flood's large commits spent 150 ms being checked and stored, so most counted as prompt.
Counting all of that time whenever the probe waits 5 ms should cure it, but brings the old cliff back on a crowded machine with slow disks. It was not tried.
We meant to time the checking of content instead, but [the queue was in sending](credit.md#a-starved-gateway).

**One cliff is left.** With syncs 150 ms slower the busiest folder's p99 is 2.6 to 4.6 s. The window of stores holds 100 ms of them, and counts the disk's time with the link's: with 400 ms the p99 was 0.57 s.
A longer span makes quiet folders wait on a full link. Block servers should tell how long their last fsync took, and the span grow by that.

## Work that was thrown away

| Change | Alone |
|---|---|
| A turn takes the top of a few heaps, one for each thing that work can wait for | With 1, 300, 3,000 and 10,000 folders waiting: 1.1, 12, 153 and 504 µs became 1.6, 3.7, 4.4 and 4.2 (`BenchmarkTurn`). Each refusal had walked them too |
| Any recent revision's small file is fetched as promised | In its test, it had come after 95 of 96 old ones, and now comes in the first quarter |
| One update begins no more than the steered window | No difference was seen |
| A block is read after its fetch's turn | In its test, all 96 had been read while most waited. A small patch to a large block now takes its turn as the large block would |
| After "no leader" an empty put asks first. Any repeated commit is offered, and so is one over 64 KiB on a new connection | In 20 s without a lease, 2.6 MB of saves had been sent as 45 MB, and now go once |
| Questions for heads share calls | 2,000 callers in 0.2 s make 42 calls of 4,000. It was not timed on a fleet |
| Files of up to 1 MiB download in their own lane | Not timed. On the fleet, in a backlog, they had waited 2.4 s at the median and smaller ones 0.3 |

120 full devices behind full links had no late delivery before the second, third or fourth change, or after any. So that workload, which once showed 248, showed nothing here.

On the reference fleet, a lost zone had devices send 500 to 1,000 MB/s while 100 were stored. With these and the changes to leases, the worst ten seconds wasted 220 MB/s, and the ordinary peak under 3% of what came in.

We chose the empty put over holding offers while the lease is out. It covers puts, works with older gateways, and the device still hears the true reason.

## What it did not cure

One peak at full size, on machines of which four gateways had 50 to 60% stolen, had a **p99 of 40 s**. Those four were 12% idle, and work waited up to 46 s in their full lines.
No rule of admission makes capacity. But every folder with a member on one of them moved at its pace, and the planner took one away each 10 s, and never the fourth.

## Wrong guesses

- That run's 2,825 late deliveries looked like a backlog that was acknowledged faster than members could fetch it, since content that an update leaves behind counts against no window. The history said otherwise:
  on the four devices that we traced, they were late while the starved gateways were homes, and the drain's slowest took 5 s. The hole is real by reading, and did not show in a replay on one machine.
- The heaps lost a tenth of the model's throughput against slow devices. It was not the order among equals. A new folder's first turn had gone to its own commit, where it used to go to another gateway's.
- A fetch first took its turn and then waited for one of its connection's eight reads. One device could then hold most of the room for catching up while it read eight blocks, so slow disks would have served few devices at a time.
  Reading the change again found that, and no run did. The slot now comes first, and promised fetches have their own.
