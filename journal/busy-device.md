# Why a very busy device falls behind

## The problem

Most of the fleet's slowest 1% were saves to or from a few busy devices, which waited 32 to 65 s to commit and 52 to 94 s to fetch. Three full devices on one machine had a p99 of 1.9 s at
440 saves a second, nearly all of it "fetching", and carried 711 of 2,000. Nothing here changes policy: it is the evidence for the change.

## Method

`busy-device.toml` on the bed, with its rate and `--bed-round-trip` varied, for 30 s in memory. [busy-device-trace.patch](busy-device-trace.patch) applies to `b3fb08b`. It logs a line
for each commit, update, fetch and step of an arrival, and reads the experiments' settings from the environment. Rows marked † are of `6e84da5`, before ops kept their turns and names showed before their bytes.

Each row is one run, on 32 virtual cores that other work held at a load of 35 to 175. **Trust the counts.** Times at 200 ms are mostly the round trip. Those at 2,000 saves a second are
mostly the load: the same light run carried 1,195 and 1,775. Commits are for each device, and backlog is saves uncommitted + unread in all. No run broke a promise other than the fourth.

## Cause 1: one commit out, of at most 2 MiB

| Saves/s, round trip | Commits/s | Ops in each | KiB in each | ms each | Commit out or resting | Cut by size | Carried/s | Backlog at 30 s |
|---|---|---|---|---|---|---|---|---|
| 440, 20 ms † | 20.1 | 7.3 | 288 | 35 | 89% of the time | 1% | 425 | 38 + 59 |
| 440, 200 ms † | 3.1 | 42.4 | 1,701 | 304 | 96% | 99% | 347 | 1,658 + 463 |
| 440, 200 ms | 2.8 | 41.6 | 1,675 | 320 | 92% | 95% | 311 | 2,907 + 553 |
| 2,000, 20 ms, light † | 11.0 | 40.1 | 1,696 | 87 | 97% | 99% | 1,195 | 21,523 + 725 |
| 2,000, 20 ms, full on a plain disk † | 8.0 | 40.7 | 1,713 | 100 | 82% | 100% | 909 | 30,400 + 1,530 |
| 440, 200 ms, **16 MiB** † | 3.0 | 52.8 | 2,123 | 315 | 95% | 14% | 421 | 206 + 46 |
| 440, 200 ms, 16 times the downloads † | 2.8 | 42.2 | 1,689 | 334 | 94% | 99% | 326 | 2,889 + 373 |

A full commit holds 41 of the peak's saves, whatever else changes. So **a device carries 41 saves for each commit's time**, in one folder. A third of 440 needs that time to stay under 280 ms, and a third of 2,000 under 61 ms.
Below the limit commits grow to fit, and above it the queue grows without end. Raising only the size cured the run at 200 ms. Raising only the downloads did nothing.

A commit takes one round trip: under 5% were told of missing blocks, and took more. But its time is not the round trip alone. Reading, compressing, sending, storing and proposing run one after another, and nothing
overlaps them. At 20 ms the median was 26 ms under 64 KiB, 39 ms from 512 KiB, and 51 ms from 1 MiB. Compression comes after the size is counted. A folder then rests for 9 to 13 ms on average, unless its commit was full.

On the fleet the round trip was 20 ms, so commits must have taken over 280 ms at busy gateways. Its p50 of 196 to 447 ms fits that, but it was not traced there.

## Cause 2: an arrival waits for this device's own queue

"Fetching" is mostly not fetching. At 200 ms a device had 5 small and 0.4 large blocks in flight, of 32 and 3 files allowed, and the median download waited 1 ms for its turn.
Where the slowest 1% of arrivals spent their time, in mean ms:

| It waited for | 440, 20 ms † | 440, 20 ms | 440, 200 ms |
|---|---|---|---|
| Its file's own ops to be answered | 201 | 388 | 5,304 |
| Its name, which another file has here; or its own move | 86 | 285 | 5,000 |
| As a conflict copy, its original | 414 | 228 | 1,431 |
| The 2 s after a stale save | 405 | 148 | 0 |
| **Its bytes** | **25** | **30** | **204** |

A file with a queued op takes no colleague's revision. The next local save of it then builds on the old one, loses, and queues another op. A file that is saved more often than the queue drains
**never** catches up, and the names and conflict copies behind it wait too. So cause 1 shows twice, and the second time it is longer. Conflict copies rose from 940 † at 20 ms to 1,550 at 200.

## Cause 3: a stale save keeps its name for 2 s

That is the p99 of 1.9 s at 440 saves a second and 20 ms. `letSaveFinish` is there for office programs, but runs after every save that is known to be stale: 73 of 13,156 †. Each holds every colleague's
revision of a busy file, and its conflict copies. Without it, the slowest 1%'s "fetching" fell from 1,867 to 570 ms, and the p99 from 1,807 to 833, although the machine was busier.

## Cause 4: a change that settles holds the folder

Since no op overtakes another, a rename or a deletion holds all that follows it for 400 ms. A third of 440 saves a second has ten of those a second, so some wait is always running.

| 440, 20 ms | p50, ms | Mean time committing, ms | Ops in a commit | Uncommitted at 10, 20, 30 s |
|---|---|---|---|---|
| Full | 473 | 386 | 18.0 | 176, 224, 146 |
| Light | 402 | 368 | 17.1 | 177, 178, 131 |
| Full, settling for 1 ms | 160 | 118 | 11.2 | 43, 137, 86 |

The waits overlap, so this adds a delay and no ceiling. It is the largest part of a busy device's median, and it [sets every fleet's p99](one-client.md#what-it-shows-at-once). An upload holds the
folder in the same way, for 1 to 7% of the time with this mix.

## Not the network: 711 of 2,000

The bed carried 709 †, and those saves waited a mean of 27 s to *start*. A full device runs 16 applications, and each took 59 ms for a save. Three quarters of their blocked time was on mutexes: the core's, the index's and
the fault-injecting disk's, which does all I/O under one lock and was 30% of the processor time. On the plain directory a save took 31 ms, the wait to start fell to 5 s, and cause 1 took over.
So that figure is mostly the simulator's. The core's own lock comes next: taking in updates, which is serial, was busy 70 to 75% of the time.

## What larger commits would break

With 16 MiB at 2,000 saves a second †, light devices carried 1,842. But commits took 371 ms, and 65 of 236 were told of missing blocks and sent again with their content. Why was not traced; a patch whose base is in the same commit would do it.
An update has at most 4 MiB inline, and none if that is over the device's allowance. So fetches rose from 51 to 607 a second, with 24 in flight. Full devices then had 4,390 files waiting for the 32 turns, and carried only 1,007.
At 200 ms and 440 a second the wait for a turn likewise rose from 0 to 233 ms at the median. **A larger commit moves the queue to the receiver.**

## The design to build

In this order, each measured alone. None adds a feedback loop. Items 1 and 6 were [built, with the gateway keeping the order](pipelined-commits.md).

1. **Many small commits out, in order.** A commit names the last op of the one before it. The shard applies it only if it knows that op, and otherwise answers "too early". The gateway stores a device's commits side by side, and
   proposes them in the order of arrival, so that answer is rare. Op ids already make a replay harmless: after any failure, send again from the oldest unanswered one. Bound what is out by bytes, about 8 MiB, and cut commits at about 256 KiB,
   so that they stay on the main connection and their updates stay inline. That is 200 saves for each commit's time, where there are 41, and that time is shorter. A gateway must say that it can do this; with an older one, one commit is out.
   The rest after a commit should then be a least gap between commits. Only `outbox.Take` and `Finish` change on the device.
2. **End a settle on evidence.** The wait is for the next step of a save, so it can end when the program that made the change has ended, or has gone on to an unrelated name. Content behind a wait should be put meanwhile.
3. **Settle a lost race at home.** Once a colleague's content is learned, a queued write on an older parent has lost. Move it and its followers aside as the conflict copy now, and show the winner. An arrival then never
   waits for the queue, the next save builds on the winner, and the waits for names go with it. This belongs in the new core.
4. **Keep a name for 2 s only for a program that still runs,** and only in that program's view.
5. **Inline block by block,** smallest first up to the allowance, where it is now all or none. Fetch the rest several to a request, bounded by bytes and not by files.
6. **Answer "missing" for one op's sake without losing the rest.** The gateway has stored the other inline blocks and given receipts, so the device need not send them again.
7. **In the simulator,** lock the fault-injecting disk for each file, before any figure above 250 saves a second for a full device is believed.

For CI, by counts: at 200 ms and 440 saves a second, the backlog at 30 s is no greater than at 10 s, and no more than a tenth of commits are cut by size while nothing else is out.
