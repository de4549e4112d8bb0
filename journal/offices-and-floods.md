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

In the fleet's `overload.toml` their p99 was 43 s. That run's report was not at hand, so we did arithmetic. A folder is quiet with one save a second or fewer.
Those make 31% of the saves, so at four times the peak they alone ask for 10,000 commits a second, which is more than the whole peak. We took that for nearly all that the gateways can carry, and changed no order of admission.

A later run, on other machines and with the shard's change above among others, showed that to be too gloomy. It committed 20,387 a second with gateways 68% busy, and quiet folders had a p50 of 535 ms and a p99 of 13.3 s.
Across all folders the p99 was 8.7 s for the simulator to begin a save, and 9.7 s for a member to fetch it. So the devices' machines may account for most of that tail. It was not traced, and the fall from 43 s is not the shard's change's to claim.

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

## The last runs

At `170a0e83`, on another machine of the same kind, and not alternating with any other build. No report showed anything lost or poisoned.

| `offices.toml`, alone, three runs | |
|---|---|
| The last member, s | 22.4, 17.6, 16.8 |
| Small saves' p50 / p99, ms | 86 / 648, 49 / 496, 52 / 583 |
| Their p99 in committing; in pushing | 187, 132, 111; 553, 436, 452 |
| Packets dropped at the offices' links | 5,099; 3,038; 1,815 |

**Each is worse than the same run before the changes.** Those were on another machine, so a cost of the new order of takes is not ruled out. The model gives it 2% with poor sources. The first run on a fresh machine was the slowest both times.

**What stands in the way.** The limit is about 10.6 s, and needs every link nearly full both ways. The bed uses 11 cores or more for 500 members, and loses time whenever they are short: see the table below.
Small saves are not scaled down with the links, so 8 KiB for 125 members takes an office's link 260 ms, where a gigabit would take 8. That alone misses 250 ms in the largest folder.
In small folders the time is in pushing, and grows with the drops. A lost update probably waits for TCP's timer, of at least 200 ms. That was not traced.

These ran one after another beside four floods, with 21 cores busy on average. [`variants`](one-machine/variants) writes them. None had a late delivery.

| One run each | Last member, s | Most copies into an office | Small saves' p50 / p99, ms |
|---|---|---|---|
| Only a metadata server is 140 ms away | | | 10 / 81 |
| A cache and no neighbours, 80 members | 19.5 | 1.2 | 47 / 490 |
| That cache is killed for 2 s | 25.8 | 2.2 | 60 / 441 |
| Neither, 20 members | 46.4 | 5.3 | 80 / 416 |
| 200 ms away, 500 members | 57.8 | 2.8 | 457 / 1,186 |
| `offices-poor-sources.toml`, sound members; 101 deliveries excused | 43.0 | 2.8 | 237 / 1,493 |
| Small saves scaled down too, 500 members | 43.2 | 2.6 | 221 / 979 |

The last row was meant to show what the small saves' own bytes cost. It shows only that **500 members who are short of processors take twice as long, and over two copies.** So the two rows before it say little of their own causes.
With the first row's layout, the shared machine had given 9 / 52 ms. The 147 ms with far block servers is [the known wait for a second copy](distance.md#left).
At a gigabit, small saves wait to commit, probably behind their author's large file. `offices-many-files.toml` and `offices-mean-1mb.toml` were not played.

### Floods

Four ran at once on one disk, beside the offices above. Only the first had its whole minute, and the others half.

| One run each | Commits a second in the burst | By 10 s, from its start | p50 / p99 from the acknowledgment, ms | Late |
|---|---|---|---|---|
| `tenfold-shards.toml` | 954 | 1,322; 755; 1,172; 691; 773; 1,010 | 23 / 3,628 | 116, of which 26 were news |
| `tenfold-links.toml` | 464 | 598; 438; 353 | 51 / 951 | 17 |
| `tenfold-gateways.toml`, `tenfold-few-folders.toml` | | | | No verdict: both were still delivering when our limit of 440 s ended them |

**Neither "none late" nor 90% of capacity holds.** The worst 10 s carry 52 and 59% of the best. Some of that may be the neighbours on that machine, and some fairness, which changes the mix of folders. They were not separated.
Half a burst at the gateways should have ended in about 370 s, going by the whole one above. Whether the crowding or the newer build delayed it is not known. Nor is it known whether the shard's steering acted in these runs.

| Late deliveries that `late.py` sorted | Shards | Links |
|---|---|---|
| A deletion, while the device's own change of that file waited | 49 | 13 |
| Another revision, likewise | 36 | 0 |
| With no change of that file waiting | 2 | 4 |

The first kind is [the known one](bugs/a-touched-file-kept-its-content-past-a-marker.md#left), and grows with a backlog of minutes. The others, and the 29 that the script did not find, were not traced.
The few quiet folders of the links' flood had a p99 of 19.7 s, since an equal share of that link is about one save a second. **The goal of 1 s is about `tenfold-few-folders.toml`, which has no new figure.** `tenfold-devices.toml` was not played.
