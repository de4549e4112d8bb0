# A day with every device full

[A later entry](the-last-runs.md#the-day) has the day on the final design. This one ran on `564c5313`, a commit of [the refused work](refused-work.md), before the fixes that were later taken from there. Its workload and tools are in `01c00e55`.

## The question for separate machines

**Do the promises hold when all 120,000 devices are the whole client?** In every fleet so far 97% were light, and skipped the core. One machine holds 2,400 full ones, and cannot tell:

1. Whether a fault that strikes once in a million deliveries exists. The day has 25 million through real cores, where the reference fleet had a fortieth of that.
2. Whether the busiest folder keeps up when all three members are full. `--scale` thins it from 440 saves a second to about 20.
3. What 3,000 rebuilds at once, and 40,000 devices leaving a zone, do to everyone else.

[The whole](#the-whole) took 185 machines of 8 cores for devices, and 258 cores of servers, so that two zones are about the reference fleet. Our first guess of 150 did not survive [a fiftieth](#a-fiftieth-on-separate-machines).

## The timeline

`workloads/day.toml` has the peak's seed, folders and saves.

| Question | Choice |
|---|---|
| What is "outside the faults", if flips go on throughout? | Scattered events exclude no save. That leaves 131 s |
| How does a zone go silent? | `pause`, then `wipe`. `partition` wraps a server's sockets for the whole run, which would slow a third of the servers in calm times too |
| How large a file? | 256 MiB, or 125 GiB delivered. Several members share one machine's link and memory with 800 other devices, so a larger one would measure the machines |
| How many outside offices? | A fifth, so that each of five groups fills its machines equally |
| When is damage *found*? | When the disk first hands the client the bad byte. Asking the client would trust it, and it would never have told of the report that it dropped. This also counts reads in which the client cannot know, which errs against it |
| When is it *repaired*? | When no name in its folder leads to that byte. Judging by the name alone would take a rename for a repair |

A recovery's clock used to stop at its device's next fault. With scattered flips that would have shortened some of the 3,000, so it now goes on. The time for which the checker excuses a device is as it was.

## What a full device costs

**It was never 31 MiB.** That summed resident memory, of which 20 MiB was the one program that all share. A device's own was about 11 MiB, of which under 3 are live heap. It has about 20 goroutines. So processors set the fleet's size, and not memory.

Its profile is flat. Go's scheduler and monitor thread take 39%, since a device that gets two files in three seconds wakes from idle for each step, and for each simulated sync. The fault-injecting disk with the real calls beneath it takes 18%, collection 6%, and giving memory back 5%.

| Cores that a process may use | ms a second | Threads | Own MiB |
|---|---|---|---|
| 4, set after starting with 32 | 3.5 | 11 | 10.5 |
| **2** | 3.2 | 9 | 9.3 |
| 1 | 2.6 | 7 | 8.8 |

Those are 120 devices each, side by side on a shared machine, once. One core is not the default, since nothing would run in parallel and races would hide. Free syncs would save six wake-ups a second, and many devices in one process far more, but either makes the run easier.

Three smaller changes were measured only together with that: a device reports every 5 s and not every second; its applications borrow their buffers; and the client looks for damage to report in step with its look at uploads, which saves real devices a wake-up each second.

| 2,400 devices at a fiftieth of peak, on a quiet 32-core machine, in turns | Before | After |
|---|---|---|
| Cores | 11.3, 10.9, 10.5 | 9.0, 8.7, 8.7 |
| The machine's anonymous memory, servers included, GiB | 27.7, 28.6, 29.0 | 26.0, 26.1, 26.0 |
| Threads | 31,900, 30,500, 30,400 | 23,100, 23,300, 23,100 |

After five minutes of the day, a device has 13 MiB. Halving its processor time would take fewer hand-overs between goroutines for each arrival. That was not tried.

## Around the run

Both were measured once, on a shared machine.

- **The checker** took copies of two real histories: 4.8 million saves, 68 million sightings, 36 million reads and 23 million final files. That is twice the day's saves, and about its number of the rest. It needed 43 s and 21 GiB on eight cores, under the memory limit that it now sets itself. So it stays on one machine.
- **Enrolling** 120,000 devices, 96,000 of them in sites, took 43 s at a load of 340.
- **Records** are about 4 GB, too many to bring home. A run writes the histories of just the folders in which a promise broke. A failure to read the logs back, or of `fsck`, used to throw all records away; it is now a violation in the report.

## Rehearsals

The day passed at 360 devices. To meet rare cases, 100 devices then took its faults densely: 1,000 flips and 200 power cuts with stale indexes in each 50 s, with races, liars and a zone lost. Thirteen such runs lost and poisoned nothing, and found two bugs:
[hidden conflict copies](bugs/a-queued-deletion-hid-colleagues-copies.md) and [forgotten damage](bugs/damage-met-in-a-rebuild-was-forgotten.md).

One other repair took 12 s. It was found during a rebuild, just before the zone fell silent, at a load over 300. No repair runs until a rebuild ends, so a slow rebuild can miss the 10 s.

## A fiftieth on separate machines

One run, with 800 devices on each of three machines of 8 cores, and a large file of 8 MiB. Nothing was lost or poisoned, repairs took at most 4.1 s, and the 60 were in sync in 2.3 s.
**Promise 4 broke for 344 deliveries, and the p99 outside events was 3.3 s.** The machines were 55, 59 and 87% busy.

- **Over a third of that was stolen by their hosts.** The devices used 10.1 cores, about as foreseen. The worst machine had 30 to 55% stolen in most pulses, and all of the slowest 1% waited there. When only 4% was, it was 45% busy and as quick as the others. We had sized for processor time. The likely cost is wake-ups, each of which queues on a crowded host.
- **A fiftieth is harsher than the whole in one way.** A folder of 500 keeps its size, so each of its saves wakes 167 devices on a machine, and not 3.
- **The wiped block servers took 41 s to refill,** while every machine waited. At full size that is minutes, and past the old limit of three. Machines of devices now leave first.

So wake-ups were counted: 120 devices for each choice, side by side on a shared machine, for 28 s.

| Each device, each second | Turns on a processor | ms | An application's save, ms |
|---|---|---|---|
| As above, in two runs | 96, 92 | 3.1, 2.9 | 10.7, 8.7 |
| Go's monitor thread naps for 10 ms, and orders are read without blocking | 48 | 2.8 | 13.5 |
| And the shared program's pages are not given back | 47, 47 | 2.5, 2.5 | 12.8, 10.4 |
| And syncs block a thread, instead of using a timer | 41 | 2.4 | 36.9 |
| **Or one core instead** | 24 | 2.0 | 17.0 |

`--quiet-cores` slows the monitor and sets the cores, but only for devices with at most two saves a second. They are over nine in ten, and have little to run in parallel. The day at 360 devices fell from 1.20 cores to 0.81 with it and these changes.

## A second fiftieth

**The question:** with a quarter of the wake-ups and 650 devices a machine, do the hosts steal less, does promise 4 hold, and how many machines does the whole need to stay under 70% busy?

One run of `7583d978` at `--scale 0.01625 --quiet-cores 1`: 1,950 devices on three machines of 8 cores, 18 cores of servers, and a large file of 8 MiB. An earlier try's machines expired before its results were read.

| Goal | Result |
|---|---|
| Nothing poisoned or lost | Met, but in 587 device faults, where the goal has 30,000. None of 47,610 blocks was missing |
| Repaired within 10 s | Met: at most 1.05 s, for the 343 flips that were found |
| In sync within 6 s of the power cut | Met for 49 devices, and not tried for 3,000: 1.6 s |
| Promise 4 | **Broken for 2 deliveries,** of 12.4 and 12.7 s. It was 344 |
| p99 of 250 ms outside events | **Missed: 910 ms.** It was 3.3 s |
| Machines under 70% busy | Those of devices were 42, 58 and 69%. **One gateway's was 72%** |

- **The hosts still steal.** They took 9, 19 and 34 points of those three figures, and 51 of the gateway's 72, though it holds no device. So our guess that devices' wake-ups cause it explains part at most. The devices used 7.6 cores, or 3.9 ms a second each against 4.2.
- **The latest delivery was of a save made during the large file,** when all three machines of devices were about 90% busy, mostly with their own work. Each holds 167 of its 500 members. Small saves' p99 was 5.4 s then, and the file took 19.8 s. The slowest 1% of small saves spent 0.15 s committing, and 3.5 s on being written, pushed and fetched. Starved devices are the likely cause, but no run has separated that from a fault in the product.
- **The lost zone** delayed no small save by more than 2.8 s.
- **Not traced:** arrivals' p99 rose from 0.2 s to 2.2 s at 145 s, outside any event. The machines of devices were 61 to 89% busy then.

So the whole needs all 185 machines of devices.

## The whole

One run of `564c5313` on 255 machines. `docs/fleet.md` at `01c00e55` has the goals, the layout and the plot, and [the-day-report.txt](the-day-report.txt) the checker's report.
Shares of saves below are from every fourth one.

| Question | Answer |
|---|---|
| Is there a fault that strikes once in a million? | None lost or poisoned anything. [Two small ones](#what-else-the-checker-found) showed, on devices that were seconds behind |
| Does the busiest folder keep up? | Yes, at 449 saves a second, until the zone was lost. One of 50 members and 166 a second fell over 10 s behind from the large file on |
| What do 3,000 rebuilds do to others? | Little: the median about doubled for a few seconds |
| And a lost zone? | Far more than any rehearsal showed |

It cost 490 core-hours. Starting the machines took 3 minutes, and enrolling, filling and connecting 165 s. After the five minutes, devices' machines were held for four more, of which over one was only for the collection.
The wiped zone was refilled in 316 s, and 4.1 GB of records were judged in two minutes on 32 GiB. Devices used 404 cores, or 3.4 ms a second each, and servers 48.

### Starved machines

The median machine of devices had 6% of its time stolen. Three had 52 to 59%, and were over 90% busy throughout. Before 230 s, 74% of the saves that took over 10 s were from or to two of those.
One held a member of folders with 88 and 44 saves a second, which alone are 1.6% of all saves. So **one bad machine in 185 sets the p99.** All 28 rebuilds that took over 10 s were on the same two.

This table explains the miss, and is no result:

| Saves outside events, ms | p50 | p90 | p99 |
|---|---|---|---|
| All | 93 | 718 | 40,352 |
| Those whose author and last member were not on the five busiest machines | 87 | 313 | 5,818 |
| Of those, in folders of up to ten saves a second | 84 | 163 | 700 |

So even machines would not have met 250 ms. Nor would they have met 6 s: the last rebuild elsewhere took 8.7 s.

### The lost zone

Of the saves that took over 10 s, 71% were due in the last minute, and they spent 62 of their 74 s waiting to commit. The surviving gateways' machines were at most 81% busy.

| On the 24 surviving gateways | At 130 s | At 260 s |
|---|---|---|
| Proposals a second | 4,800 | 5,400 |
| Relays to other gateways, a second | 3,100 | 11,200 |
| A relay's wait, ms | 38 | 258 |

**The dead gateways stayed homes.** The planner dropped one in ten seconds, so seven of the twelve were still in its table when they came back.
A folder whose home is dead is followed on each member's own gateway, so every commit is relayed to all of those, and waits for the fullest.
The rule was made to keep handshakes rare, and its comment said that dropping a failed gateway "is never urgent". Rehearsals had too few gateways in a zone to show it.

| Option | Verdict |
|---|---|
| **Silent gateways leave together, if the planner hears at least half** | Chosen. They have no connections to lose, and advice already paces the arrivals |
| The same, however few it hears | A planner that is cut off would call every device to itself |
| Leave sooner than after 15 s | Not tried. The handshakes would meet those of 40,000 devices that are finding a gateway |
| End all rests when a zone goes | Four of the 24 were resting, but three of those had 29 to 39% stolen, and would have been poor homes |

The change was tried on one machine: 36 gateways and 2,400 light devices at a fiftieth of the peak, with a zone paused for the last 60 s of 70. All twelve left after 15 s, where five had by the end.

| Three runs each, in turns | Before | After |
|---|---|---|
| Relays for each proposal | 1.64, 2.30, 1.50 | 1.32, 0.72, 1.65 |
| Small saves' p99 in the outage, s | 2.3, 15, 0.9 | 52, 1.9, 16 |

Other work kept that machine at a load of 200 to 400, and the three runs over 10 s broke promise 4. So **they show no gain in latency,** and could hide a loss.

It need not be the only cause. One block server had 59% stolen in that minute, and storing rose from 20 ms to 65.

### After the last save

At 300 s the zone returned empty, and all 120,000 devices began `wait` together. **For 25 s hardly anything was committed,** with 115,000 saves queued. Gateways lost their leases, and from 320 s sent devices to each other until 376 s.
That is in the last minute's latencies, and in the late deliveries.

The two causes were not separated, but `wait` is the likelier. Each goes to the shards' leaders and the control group, nothing admits those calls, and a failed one is repeated after 50 ms.
A second round on the idle cluster took 20 s, and two metadata servers called themselves slow. No studio waits all at once, but a render farm might. Gateways should share one question among the waits that they hold. That was not built.

Between 311 and 318 s, refilling block servers logged 2,097 blocks, with repeats, as ones that "no server can supply", and gateways "restored" 139. A fetch takes any error for that, a silent peer included.
It did not recur in five more minutes of refilling, no server counted a lost block, and none of 2.87 million was missing at the end. So we take it for a false alarm, though nothing proves that for the 139.

A whole collection goes through the servers one after another, while they take 7,000 new blocks a second. It was stopped after 380 s, having deleted about 100 copies. So the racers met little collecting.

**A wrong guess:** most late reads were on devices that had called their link slow, which looked like a trap. But most of them did so only after 300 s, and one that did at 178 s then caught up. It seems a symptom.

### What else the checker found

| Count | Finding | Trace |
|---|---|---|
| 1 | Promise 2: a needless conflict copy | A device that was 3 s behind created a name, learned that a colleague had moved a file there, and replaced its own. The colleague's file had moved on, so the creation won the name, and the replacement conflicted with it. Not reproduced |
| 3 | Promise 7, all for one file | A device was still closing a save that had lost. It showed that for 0.6 s after learning so, and meanwhile showed the winner's later saves. Three devices with 440 saves a second, on an overloaded machine, also broke it for one file |
| 7 | Promise 6: a save failed with `ESTALE` | In the one traced, a colleague's deletion arrived during the save. A kernel looks the name up again, and the simulated application does not. Probably the simulator's |
| 2 | Promise 4: a revision shown after a later one | Files of 8 MiB. The older finished arriving while the newer streamed, and `keepReplaced` tells its observer that it is shown. No application read it. Probably the simulator's |

The simulator and the checker were left as they were.
