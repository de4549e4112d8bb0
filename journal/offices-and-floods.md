# Offices and floods, on one machine

Nobody had played `offices*.toml` on the present code, or any `tenfold-*.toml` whole. The runs here had an idle 32-core AMD EPYC virtual machine with one disk, unless they say otherwise.
[`brief.py`](one-machine/brief.py) prints the figures of a report, and [`late.py`](one-machine/late.py) sorts its late deliveries.

## Before the changes

At `3a78f247`. `offices.toml` alternated with the last release. Nothing was lost or poisoned in any run.

| | `290fff5c` | `3a78f247` |
|---|---|---|
| `offices.toml`: the last member, s | 22.6, 20.6, 21.4 | 20.2, 16.3, 16.1 |
| Small saves' p99, ms | 852, 645, 643 | 475, 405, 397 |
| Late | None | None |

| One run each, at `3a78f247` | |
|---|---|
| `offices-poor-sources.toml` | Sound members 17.7 s, and slowed ones 36.4. Small saves' p99 1,664 ms. None late, and 146 excused |
| `offices-gigabit.toml`, beside the last row | 10.4 s for 4.5, and 1.01 copies. Small saves' p99 2,278 ms, of which 113 after the acknowledgment |
| `distant-servers.toml`, likewise | p50 8 ms, and p99 147 |
| `tenfold-gateways.toml`, whole | 734 s, 31 GB of disk and about 20 of memory. 321 commits a second in the burst, and 393 with the drain. p99 from the acknowledgment 365 ms. **31 late,** of which the worst took 178 s |

## A full shard, again

[Taking the steering from a shard's limit](commit-cost.md#a-shards-limit-held-the-backlog) let a backlog drain on crowded hosts, and let a flood queue for most of a second at a full shard.
From a gateway the two look alike: much is in flight, and each commit takes long. The first three options were only reasoned about.

| Option | Verdict |
|---|---|
| A cap on what one folder holds | The busiest folder needs 130 commits in flight when each takes 300 ms, and the flood needs only 10 on each gateway |
| All gateways drain together now and then, to learn the time without a queue | It needs their clocks, and adds a pause to the peak's p99 |
| The leader tells how long a batch waited for its applier | On a crowded host that is a wait for a processor again, and a rewind would count too |
| **The leader tells how long it spent deciding the batch's commits** | Chosen. A batch takes all that waits, so its work is the queue, and admitting less shortens it in proportion |

Over 60 ms shrinks the limit, but only once a commit that was let in after the first long batch has had one too. Without that rule, a stall in one batch of five left 160 of the model's 2,000 commits undrained.

| In the model | Steered by waits | Not steered | By work |
|---|---|---|---|
| Quiet folders' p99 beside a flood, ms | 116 | 1,452 | 172 |
| One gateway's queue at a full shard, ms | Under 150 | 545 | Under 150 |
| Of 2,000 commits that take 300 ms each, drained in 10 s | 103 | All | All, and as soon with a stall in every second batch |

A queue that sat exactly at the target counted as prompt, so after 5 s the limit sprang back to its ceiling. The test looked only at its last commit, and had passed by luck. It now takes the worst of a minute.

**The signal is narrow by design.** A server that is short of processors for other reasons queues in its sockets and its scheduler, which the leader does not tell. The ceiling of half a second still bounds that.

## Quiet folders when the whole fleet bursts

In the fleet's `overload.toml` their p99 was 43 s. That run's report was not kept, so this is arithmetic and no trace.

A folder is quiet with one save a second or fewer. Those make 31% of the saves in that run, so at four times the peak they alone ask for 10,000 commits and about 110,000 deliveries a second.
The peak has 80,000, and [two zones of three carry that and no more](returning-devices.md). So the quiet folders alone are about all that the gateways can carry, and 1 s would need every other folder stopped for the whole burst.
A gateway shares out bytes, so those that wait are probably the quiet folders with 50 or 500 members. No order of admission was changed for this.

## One source gave five copies

Three cases of the office's model missed their limits, and [tuning had not helped](pieces-as-they-arrive.md#the-models-network). The guess had been that questions and news took the time.
A trace of each block showed otherwise. One member brought every block in, and was done at 1.4 s. Its neighbours all took the oldest block first, so they took the same pieces from it, and its link gave each block about five times.

A member that wants many blocks now asks a source whose gifts queue last, and for any of the first eight blocks. A block that opens a file, or that a program awaits, still comes first.

| Means of six seeds, with the test's own in brackets, s | All return, for 4 | Slow, for 5 | Liars, for 3 | A 32nd, with all three |
|---|---|---|---|---|
| Before | 5.3 (5.3) | 5.6 (5.4) | 2.3 (3.5) | 4.5 (5.9) |
| Any of eight blocks | 3.0 (3.0) | 5.1 (4.2) | 2.3 (3.5) | 4.7 (6.4) |
| Any of 64 | 3.0 (3.0) | 5.1 (4.1) | 2.3 (3.5) | 4.7 (6.4) |
| Eight, from every source that has another taker | 3.3 (3.1) | 4.9 (4.2) | 2.4 (3.6) | 4.7 (6.4) |
| Eight, and a fork keeps two gifts beside its streams | 3.0 (3.0) | 4.9 (3.8) | 2.4 (4.1) | 4.6 (6.2) |
| Eight, and takes of 20 ms | 3.1 (3.2) | 4.7 (3.8) | 2.2 (3.3) | 4.7 (6.4) |
| Eight, and both | 3.1 (3.2) | 4.7 (3.7) | 2.1 (3.0) | 4.6 (6.2) |
| **Eight, for a member that wants five or more** | 3.3 (3.2) | 5.0 (4.3) | 2.5 (4.4) | 4.5 (5.9) |
| Six or more | 3.3 (3.2) | 5.2 (5.0) | 2.5 (4.4) | 4.5 (5.9) |
| Eight or more | 3.4 (3.0) | 5.1 (4.2) | 2.3 (3.5) | 4.5 (5.9) |

Longer takes with more gifts nearly double the packets that overflow among liars, from 0.6 to 1.1%. Mixing fewer than five blocks costs thin links 6%. Eight would seldom act, since a device wants only about that many old blocks.
With 125 members and a seed that was not used above, returning members went from 7.8 to 4.3 s, slow ones from 4.8 to 4.4, liars stayed at 2.5, and a 32nd with all three **went from 16.2 to 16.5.**

**Liars stay marked, and the test's seed got worse,** while the other five did not move. There the root is a liar, which costs 0.6 s. Those who then fall behind trade with forks that can spare one gift, count as unfit, and end the trees.

**A slow root is worse, and is newly marked.** With a tenth of the others' link it takes 11.7 s where other seeds take 3 to 5, since it cannot tell its own link from the office's.
[A patch](one-machine/slow-root.patch) has a root resign once it is eight blocks and three seconds behind. It was not taken, since every root behind a thin link then resigns in turn:

| In the model, s | As it is | With the patch |
|---|---|---|
| A slow root, 128 MiB | 11.7 | About 6.2 |
| An office's link of half its members', 1 GiB | 18.5 | 20.6 |
| A tenth, 1 GiB | 91.2 | 92.6 |

The first row was measured without the patch's least backlog of eight blocks.
