# What a commit costs, and why a backlog outlasted its fault

**The servers' cost at the peak has not moved, and 16 cores is about the floor of this design on these machines.** What changed is what they carry in a fault:
[no delay shrinks a shard's limit](#a-shards-limit-held-the-backlog), and [a lost zone's third copies wait](#no-stand-ins-for-a-zone).

## The count

`peak.toml` at `--scale 0.08 --full 0 --gateway 3 --block 4`, with `perf stat`, `ss` and a throwaway count of frames. That is 643 commits a second, with 13.5 deliveries each where the whole peak has 10.
The metadata column is `many-commits.toml` at half its rate. Each is one run at a load of about 100, so trust the counts before the times.

| For one commit | Gateways | Block servers | Metadata |
|---|---|---|---|
| µs of processor | 2,250 | 1,540 | 580 |
| System calls | 78 | 58 | 16 |
| Of which writes; reads; futex and epoll | 27; 17; 30 | 4; 7; 17 | 3.5; 4; 6 |
| Threads' sleeps | 20 | 34 | 6.5 |
| fsyncs | 0 | 1.7 | 0.45 |
| Packets, in and out | 74 | 10 | 6 |

These block servers had a quarter of the fleet's density, and their fsyncs and sleeps go by the clock. On the fleet they cost about 1,000 µs.

| A gateway's packets | Now | Least | |
|---|---|---|---|
| Updates and their content | 22 | 22 | A device gets under one a second, so none can share |
| Their bare acknowledgments | 18 | 15 | One for each update |
| Beats, with theirs | 8 | 6 | A connection with no subscription could do without |
| Questions about lag, and echoes | 6 | 3 | |
| The commit and its reply | 5 | 3 | The reply and the author's update could share one |
| Stores | 9 | 7 | A connection carries one in 12 ms |
| The shard, and relays | 6 | 4 | |

Acknowledgments are shared out among the rows by estimate, and the least is an estimate too. So all of the batching that is left would remove about a fifth, in five separate changes. **We expected far more from batching across folders and connections.** No connection is busy enough, apart from Raft's, which already does it.

| % of the role, summed from `perf` | Gateway | Block server | Metadata |
|---|---|---|---|
| What the design needs: socket writes and reads, the cipher, one copy, hashes, zstd, disks, deciding and storing ops | About 45 | About 45 | About 45 |
| Go's scheduler and monitor | 15 | 31 | 15 |
| The rest, of which no part is over 5 | 40 | 24 | 40 |

45% of the fleet's 35.6 cores is 16, with nothing at all for scheduling, allocation or bookkeeping. On the fleet a gateway's machine also spends as much again on its network's tunnel, which is what fills in a fault.

| Weighed, and not built | Why not |
|---|---|
| Keeping the runtime's monitor asleep through a block server's fsync | It makes nine naps for each, or 17% here. That goes by the clock, so it is 0.6 cores on the fleet, and needs a call into the runtime's internals |
| Block servers check only the compressed bytes | 14% of them, for one check fewer against poison |
| Small blocks in the Raft log, with the store beside it | On the fleet a store takes a mean of 16 ms, so this alone could take the median from 60 ms to about 45. It needs a format, and a new leader that stores what it finds there |

| Built | Alone |
|---|---|
| A device's harm is not recalled from folders that it has just committed to. The answer was thrown away | 3,645 calls became 2,510, for 10,750 ops, in one pair of runs |
| That question leaves before the blocks are stored, and not after | Not timed |
| A folder's homes are drawn once for each table, and not for each member | That drawing was 3% of a gateway in the fleet's faults. Not measured after |

## A shard's limit held the backlog

In a lost zone at full size, 30 to 45 s after every fault had ended, the fleet made 3,700 ops a second with gateways half idle. Each had 5 to 16 shards at their least limit, of two commits.
[The waits for processors](admitting-by-queues.md#a-shards-limit-took-slowness-for-a-queue) that steered it were 60 to 90 ms against a target of 60, and admitting less shortened none of them.
With those times the model drains 103 commits of 2,000 in 10 s.

| Option | Verdict |
|---|---|
| A higher target | The same cliff, on a more crowded host |
| Never below nine tenths of the best rate, by Little's law | That converges to a fixed floor |
| Take the delay that is left at the least limit for zero | One gateway's zero is the others' queue, so it climbs to the ceiling. It is also one more loop |
| The leader serves folders in turn | The right place for fairness, but it needs a limit of its own |
| **No steering: eight commits, and what the last half second finished** | Chosen. The model drains all 2,000 |

Gone with it are the probes of two run queues, the leader's report in each reply, the rule for stalls and the rule of two folders.
On the fleet, shards were then no limit, and the drain ended at 135 s where it had at 167. That was one run on other machines, with eight cores for each metadata server and other changes too.

**It had a price, until [the shard's own work came to steer the limit](offices-and-floods.md#a-full-shard-again).** Where one shard was itself the limit, its queue was half a second and every gateway's floor.

| In the model | Before | After |
|---|---|---|
| One gateway's queue at a full shard | Under 150 ms | 545 |
| Quiet folders' p99, while eight gateways flood a shard of 200 commits a second | 116 ms | 1,452 |
| The same, with a floor of 4; a span of 300 ms; more room for folders that hold nothing | | 1,670; 1,239; 1,323 |

A real shard carries many times what one folder's home can send, so that flood fills the gateway first. A shorter span would starve the busiest folder whenever a commit takes longer than it.

Small stores now count as 8 KiB in their window, and not 64. By arithmetic that moves the same kind of cliff from stores of 190 ms to 290, at a gateway's share with a zone away.

## No stand-ins for a zone

With a zone away, every third copy went to a stand-in in a zone that already had one. So each block server took half as much again, gateways sent as much as ever, and afterwards each such block was copied, reread three times and dropped.
Older blocks have two copies in that time, since repair waits for `replace_after`. New ones now do the same. A stand-in that adds a zone is used as before.

One pair of runs at 4% of the peak, 35 s long, with a zone wiped for 20 of them:

| | Before | After |
|---|---|---|
| MB into the four block servers that remained | 1,069 | 821 |
| Stores served | 29,602 | 23,743 |
| Copies handed over | 5,878 | 13 |
| MB out of gateways | 4,960 | 4,820 |

The price: for up to a minute a new block has two copies and not three, and a store waits for both of two servers.

## Refilling

`go run ./test/blockbench refill DIR PROGRAM` wipes one of four servers while each takes its share of the fleet's peak. Three runs on an idle 32-core AMD EPYC virtual machine, with one disk. The allowance is 67 MB/s, and a second of it comes at once.

| Sizes | MB/s | Puts' p50 before; beside it, ms | p99 before | Beside it |
|---|---|---|---|---|
| The peak's, for 11 s | 66, 70, 70 | 4.1, 4.1, 4.2; 4.5, 4.1, 4.3 | 20, 12, 34 | 12, 9, 10 |
| 2 and 8 KiB, for 1.4 s | 64, 59, 63 | 3.6, 3.6, 3.7; 4.0, 4.0, 4.2 | 20, 7, 25 | 8, 8, 8 |

The earlier p99s include the first connections. In a lost zone at full size, two wiped servers' own counters showed about 55 to 65 MB/s each, during the saves and after. So nothing was changed.
Repair gives way by the lateness of the server that fetches, though it is those that are read from that saves wait for. No run showed harm from that.

## Tenfold

Quiet folders wait in the gateway, and longest as a flood begins: the window's floor of 16 MiB is about a second's work for a fifth of a core.
These trials cut the burst to 3 s, and ran nine at a time on a fresh machine, whose first touch of each page counts against that fifth. **The first two rounds were too disturbed to rank, so none was kept.**

| | p99 from the acknowledgment, ms | Quiet folders' p99 |
|---|---|---|
| As it is | 2,328; 787; 917 | 10,202; 1,488; 2,436 |
| A floor of 6 MiB | 1,062; 494; 573 | 5,858; 2,546; 1,856 |
| That, and a busy folder's stores go by the connections for large blocks | 543; 472; 584 | 5,076; 1,855; 3,895 |
| That floor, and a target of 50 ms for 100 | 1,152; 651; 392 | 6,383; 5,205; 1,255 |
| All three | 556; 297; 234 | 4,764; 2,047; 1,492 |
| That floor, and 1 MiB for stores | 3,048 with 162 late; 678; 596 | 57,886; 2,720; 3,370 |
| That floor, and a third of the least size | 1,071; 439; 427 | 12,873; 3,109; 2,014 |
| That floor, and updates of 4 MiB at once | 16,618 with 568 late; 1,906; 370 | 72,037; 8,168; 1,676 |

Three more rounds of the first, third and fifth, on a busy machine, showed no order. A lower target could also bring the shard's cliff to this window.

The first seconds of a flood carry about half as many commits as the last. In one profile the gateways were then 93% busy, with page faults 8% and handshakes 2.5%, and the rest much as later. So most of that is the mix of folders.

**No tenfold workload had been played whole,** as [some since have](offices-and-floods.md). One needs over 22 GB for its devices' queued saves, about 45 GB of blocks, and ten minutes. A start on `tenfold-shards.toml` was ended when it had nearly filled a shared machine's memory.
With a burst of 7 s that workload had none late, and a p99 of 518 ms from the acknowledgment. So neither 90% of capacity nor 1 s for quiet folders is shown.

### The few that are late

`tenfold-gateways.toml`, with bursts of 7 and 5 s, had two and three late deliveries. The three were traced, and have one cause. A colleague deleted a file while this device's own save of it waited for its turn, so the device went on showing that save.
The checker allows this if the save becomes the file's next revision. Here a third device brought the file back first. No rule of admission reaches that, and it is [a known issue](bugs/a-touched-file-kept-its-content-past-a-marker.md#left) with a marked test.
