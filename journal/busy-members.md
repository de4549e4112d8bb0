# Why the busiest folder's members were late

## The problem

[Most late deliveries on the fleet](returning-devices.md#who-was-late) were to members of the busiest folders, which fetched more slowly than a backlog reached them.
The fleet's counters say why. A gateway's read of a block took a mean of 83 to 105 ms, and 165 at the morning's worst. A fetch that met the gateway's line waited 120 to 320 ms more.

With the busiest folder alone on one machine, 20 ms away, **nothing was late.** With the block servers 100 ms away too, 8,131 revisions were, by up to 30 s. That is `busy-backlog.toml`.

## The questions

One run of it, with the changes below, on a loaded machine. The member was away for 45 s.

| Question | Answer |
|---|---|
| Does a device fetch what is superseded? | Hardly. It missed 13,466 revisions, of which 6,126 had content that still stood: 366 MB. It showed 97 others, or 4% more bytes |
| Should it catch up by state? | It does, for content. The log was read 0.5 s after its return, and a snapshot would be about half as long |
| Is it one call for each file? | Yes, but calls overlap and share packets. The bound was how many were out |
| Is the window of 4 MiB the limit? | No: 16 MiB gained nothing. It was the second of four |

**The limit** is about 0.6 s of round trips, and 1 s for those bytes through a gateway of the fleet, or 3 s at a gigabit.

| Bound, in the order met | Was | Files a second with reads of 100 ms, by arithmetic |
|---|---|---|
| A connection's reads | 512 KiB, which is 27 of the peak's files | **270,** where the folder brings a member 293 revisions |
| The device's window | 4 MiB, for a round trip and a read | 610 |
| Its lanes | 128, 32 and 8 files, by size | 1,250 |
| A folder's part of a gateway's reads | 128 | 1,280 |

## What each change gained

Each bound was there to keep some queue short, and was charged for time that a fetch spends in no such queue.

- **Slots.** A connection may have one more read for each small one that ended in the last second. Stalled block servers get no more than before.
- **Window.** A reply says how long the gateway had its request. The device counts only the time beyond that and its quickest journey, so 4 MiB is what *queues* on the link. It asks for at most a second's worth more, and 32 MiB. A gateway of an earlier release does not say, and is asked for no more than before.
- **Lanes** of small files follow that depth, up to four times.
- **Reads.** A small one counts as 128 KiB of its gateway's 64 MiB, where it was 256.

A light device fetches 5,940 files of the peak's sizes, 20 ms away, with reads of 100 ms. The clock is simulated, and the three runs took turns.

| With | Seconds |
|---|---|
| None | 25.5, 25.1, 25.2 |
| A fixed window of 16 MiB | 25.0, 24.9, 24.9 |
| Window | 24.8, 24.8, 24.9 |
| Window and lanes | 25.1, 25.1, 25.0 |
| Slots | 14.3, 14.4, 14.4 |
| Slots and lanes | 14.6, 14.6, 14.7 |
| Slots and window | 7.3, 7.3, 7.2 |
| Slots, window and lanes | 6.0, 6.0, 5.9 |
| **All** | **3.9, 4.0, 4.0** |

What is left there is, by arithmetic, the third of a gateway's window that catching up may hold.
A light device's open now hurries its file, as a full one's does. That was not measured.

On a bed, with the absence cut to 35 s, in three alternating runs on a 32-core AMD EPYC machine. Five beds ran at once, and the first old run lost much time to its host.
*In sync* includes committing the member's own 5,000 saves.

| Member; reads | In sync before, s | After | Late before | After |
|---|---|---|---|---|
| Light; 100 ms | 22.6, 19.6, 19.0 | 5.4, 4.0, 4.1 | 5,059, 3,736, 3,744 | 0, 0, 0 |
| Full; 100 ms | 24.6, 20.2, 20.2 | 9.3, 9.8, 10.4 | 6,196, 4,740, 4,737 | 0, 0, **5** |
| Light; near | 6.8, 3.1, 3.1 | 2.1, 2.1, 2.4 | 0 | 0 |
| Full; near | 12.0, 5.5, 6.0 | 6.0, 6.0, 6.2 | 12, 0, 0 | 0 |

**A lost zone's lateness was not reproduced.** With every metadata server paused for 33 s, the backlog was late for nobody, before or after: fetching took a p99 of 159 to 608 ms, and then 153 to 474.

| Not built | Why |
|---|---|
| Many files in a call | It would lift the counts, but each call would wait for its slowest read |
| Content with every page of the log | A device stores it before it reads on, and news would wait |
| A larger fixed window | On a full link of 16 MiB/s, news waited behind 7.5 MB with 16 MiB, and behind 4.0 with the rule above |
| A checker that opens a sample of the files that are still coming | A full device would serve those at once, but the test would be easier |

**Costs.** A fetch counts as 64 KiB of a device's bytes in flight, where it was 256, and a gateway has up to twice as many reads out. So a reply that is larger than was asked for is now refused while its connection is behind.

**A wrong guess.** `TestSlowReadsDoNotSetThePaceOfABacklog` first had a guessed limit of 3 s, and failed 5 of 30 runs at 3.003. It was raised to 4; the old bounds take 10.5.

## On the fleet

One run of each, on other machines than before, and with all other changes of the time. So nothing here is this change's alone.

| Workload | Late before | After |
|---|---|---|
| `zone-loss.toml` | 10,002, of which 9,351 in the busiest folder | **15,** and none there |
| `morning.toml` | 71,096 | **56,298** |

**The morning is not mended.** Two returning members of the busiest folder had 41,000 of those, and were up to 44 s late, where they had been 36. So they fared worse, and the other devices better: 15,000 against 41,000.
While the last devices returned, the block servers were the bound: a read took a mean of 161 ms and then 308, where it had taken 165 at worst. More reads out may have caused that.
But 5 s later reads took 50 ms and the lines were short, and those two still needed half a minute. **We did not find why.** Three leads, none tried:

- Each also had a minute of its own saves to send. A fetch's request waits behind those on the one connection, and that counts as queueing, so the window stays shallow.
- Connections were left as clogged 22 times, mostly then. A narrow link's window never deepens.
- One machine of devices was 89% busy, with half of its time stolen. We did not check whether they were on it.

A device has one queue of downloads, so their quiet folders' files were up to 37 s late too. Folders should take turns there.

## The checker now excuses one more case

A full device shows a name before its bytes, so a program can delete a revision that never came. The name then gives a later revision, which is what promise 4 asks. But the checker waited for that deletion's commit.
`deletedOn` passes it, if the device had heard of the revision and deleted the file within the 10 s. That was 4 of the 5 late revisions in the one run of full devices that was traced. The table above was judged without it. A second model read the change, and agreed.

## A waiting save still hides a deletion

With commits waiting a median of 16 s, one revision in 48,000 saves was late, and it was [this case](bugs/a-touched-file-kept-its-content-past-a-marker.md#left). So was the one late revision of the run under *The questions*.
**It was not fixed.** At 10 s the device cannot tell whether its save will bring the file back, or a third person's will. Only hiding its own save keeps the promise in both.
But two people are far more common than three, and the author's next save would then be a conflict copy, with the older one under the name. The test stays marked.

## The device that makes 150 saves a second

**Nothing was gained.** On a crowded machine, where a save took 150 ms, applications waited so:

| In | % of their waiting |
|---|---|
| `fsync` | 22 |
| Releasing the handle | 21 |
| `close` | 19 |
| Forgetting a node, and finding the folder | 14 |
| Opening | 11 |
| `fsync` of the directory | 7 |

Two thirds of that was for locks, mostly the core's. Its holders hardly ever waited for another: they had no processor. The device uses 0.4 to 0.6 of a core, and its profile is flat.

[Four variants](busy-members-saves.patch) were each run beside the usual program, on the three devices of `busy-device.toml` in turn, for 12 s. The machine's load was 180 to 600, and the usual save took 12 to 155 ms.

| Variant | A save's mean, over the usual: median (range) | Runs |
|---|---|---|
| A lock that never hands itself to a sleeper | 0.96 (0.80 to 1.27) | 12 |
| A close that waits for no one else's changes to the index | 0.94 (0.74 to 1.13) | 12 |
| Applications that wait for neither releasing nor forgetting, as under a kernel | 0.95 (0.79 to 1.00) | 9 |
| Syncs that take no time, as a bound | 0.59 (0.36 to 0.77) | 9 |

The first three are within the noise, and the third would make the workload easier. Where the usual save took 50 ms, free syncs saved only a quarter, and [it takes a third](waits-for-the-disk.md#the-problem) to end the backlog.
Syncs that overlap could save about a third of that quarter. So what stands in the way is the device's share of its machine.
