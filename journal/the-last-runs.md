# The last runs of the fleet

## The questions for separate machines

Each was written before its machines were borrowed.

1. **Does a machine of 8 cores and 32 GiB still hold 649 full devices through the day?** The client has changed much since [`564c5313`](the-day.md#the-whole), and the budget allows the whole only once. One machine cannot show these machines' limits on files, threads and memory. So it is 1,950 devices on three of them, as in [the second fiftieth](the-day.md#a-second-fiftieth).
2. **Does a slow zone still make deliveries late once a shard's lock no longer waits for the relay's, and does sending devices away at 0.5 s help?** It takes 10,000 connections on a gateway with 23 peers: three eighths of the fleet had 3 to 11 late where the whole had thousands. So it is the reference fleet, with each zone slowed in turn.
3. **What do the musts come to on one build with the deeper fetches and [the gateways' changes](starved-gateways.md), and do the zones restart in turn?** That has never been played whole.
4. **Do the promises hold when all 120,000 devices are the whole client, on the final design?**
5. **And on the third question's build, in a restart of every gateway and at four times the peak?** The first set's time ran out before them.

Every run is here, or [with the second question](starved-gateways.md#each-change). One of those was stopped while it was being set up, to make way for a later build. **None lost or poisoned anything, and none broke any promise but the fourth.**

They took 778 core-hours: 6 for the rehearsal, 359 for the reference fleet and 414 for the day. About 10 were idle between two builds. About 80 of the day's went on waiting for a collection, since devices' machines are held until it ends.

## The day

One run of `170a0e83`, whole, on [255 machines](returning-devices.md#playing-the-day): 120,000 full devices and 2,430,925 saves in 300 s. [The checker's report](the-last-day-report.txt) has the rest.

| Goal | [`564c5313`](the-day.md#the-whole) | Now |
|---|---|---|
| Nothing poisoned or lost in 30,000 device faults | Met | **Met,** in 36,025. None of 2,870,916 blocks was missing |
| Damage repaired within 10 s of being found | 8 missed; at most 21 s | **Met** for all 21,530: half in 93 ms, 99% in 646, and the last in 5.1 s |
| 3,000 in sync within 6 s of a power cut's end | 58%; the last in 27 s | **Met:** half in 1.1 s, and the last in 3.3 |
| Promises 2, 6 and 7, and the order of revisions | 13 breaches | **Kept** |
| Promise 4's ten seconds | 285,489 late | **Broken for 2,143** of 25 million deliveries |
| A p99 of 250 ms outside events | 40 s | **Missed: 355 ms.** The median was 61, and the slowest 6.8 s |
| Machines under 70% busy | 9 were not | **Two of devices were not,** at 74%, with 33 and 39 stolen |
| Commits a second without a zone, of 8,100 | 6,282 | 8,024 |
| 256 MiB to 500 members | 109 s | 29 s |
| Refilling the wiped zone | 316 s | About 150 s, on the four servers that we looked at |
| A whole collection | Stopped after 380 s | **The same.** So the racers again met little collecting |

**These machines were kinder.** The hosts took 6% of the median machine of devices both times, but at most 39% now and 59% then. No old build ran beside this one, so the table does not say how much of the gain is the build's.

### Where the time goes

For the 2,425,103 saves of up to 1 MiB, faults included. [The limits](where-the-time-goes.md#the-limit) are 30 ms for a typical save and 50 for the slowest 1%: one round trip of 20 ms, three among the servers and two fsyncs, and the 20 ms that moves and deletions wait.

| ms | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Starting late | 1.1 | 2.4 | 14 | 9,118 |
| Writing | 5.9 | 24 | 43 | 8,071 |
| **Committing** | 45 | 105 | 3,046 | 38,660 |
| Pushing to the last member | 5.2 | 38 | 916 | 7,555 |
| Fetching there | 0.1 | 0.9 | 437 | 27,673 |
| **Save to last** | **67** | 182 | **5,326** | 40,912 |
| Times the limit | 2.2 | | 107 | |
| Outside events, in files of any size | 61 | | 355 | 6,805 |
| Times the limit | 2.0 | | 7.1 | |
| While the zone was away | 122 | | 15,128 | 40,912 |
| Each machine's median until committed, over the 185 | 57 | 62 | 72 | 76 |
| Each machine's p99 until committed | 1,729 | 6,765 | 17,898 | 18,961 |

| Median machine, % of its time | Computing | In the kernel, with sending | Stolen (most) | Waiting for a disk | Idle | Cores that the role used |
|---|---|---|---|---|---|---|
| Metadata | 27 | 18 | 2 (3) | 1 | 51 | 7.3 |
| Block servers | 8 | 23 | 4 (11) | 2 | 65 | 13.2 |
| Gateways | 15 | 32 | 4 (27) | 0 | 50 | 23.3 |
| Devices | 13 | 21 | 6 (39) | 0 | 60 | 393 |

**Machines mostly waited,** for each other: two thirds of a typical save is its commit, of which 20 ms is the way there and back.

**Why the last were last: a fault, and more work.** No small save took over 7 s until the zone fell silent at 240 s. Commits fell to 5,100 and 6,200 a second for 10 s, which left 11,300 saves waiting. The other two zones then carried the rate, but 3,000 or more were waiting until the end.
They were in the busiest folders, whose p99 over the run was 15 s, against 1.1 in quiet ones. The slowest 1% spent a mean of 7.5 s committing, 1.5 being pushed and 2.4 being fetched.

**Who was late.** Ten devices, all members of the three busiest folders, after the zone was lost. All had heard in time, and none was on a starved machine. Two members of one folder, which has 50, had 2,123 of the 2,143, and were at most 15 s late. The worst of the rest was 26 s. Those folders' histories were too large to keep, so nothing more was traced.

Nine saves failed, each because a colleague's file had just taken its name. After the last save everything was delivered within 15 s. The 120,000 calls of `wait` came later, on an idle cluster, and took 7 s.

### The rehearsal

`3a78f247`, with 1,950 devices and a large file of 8 MiB, kept every promise. Its p99 outside events was 284 ms, where the second fiftieth had 910.

| A full device | Before | In the rehearsal |
|---|---|---|
| Processor, ms a second | 3.9 | 3.2, and 3.3 in the whole |
| Its own memory at the end, MiB | 13 | 12.6 |
| Threads; descriptors, in one device | 7 | 6; 15 |

Each machine had 15 GiB of memory and 10 GiB of `/dev/shm` to spare.

## The reference fleet

It is laid out [as before](returning-devices.md#the-fleet). The build is `f0099e8d` with the change of `a38feca0`, and so lacks the later changes to devices and offices that the day had. Two sets of machines were dealt, and none was picked.
**No old build ran beside these,** and hosts stole about half as much as from the last entry's third set. So "before" is no fair comparison.

### The peak, for 120 s

| Half; 90%; 99%; last, ms | First | Second | Third |
|---|---|---|---|
| Starting late | 0.3; 2; 47; 1,734 | 0.3; 2; 19; 668 | 0.3; 2; 15; 356 |
| Writing | 0.3; 3; 39; 1,717 | 0.3; 2; 21; 1,586 | 0.3; 2; 16; 524 |
| Committing | 44; 73; 144; 8,269 | 57; 114; 302; 7,936 | 50; 94; 182; 829 |
| Pushing to the last member | 8; 100; 761; 3,625 | 7; 60; 332; 3,855 | 7; 41; 177; 989 |
| Fetching there | 0; 0; 25; 5,047 | 0; 0; 21; 4,993 | 0; 0; 4; 903 |
| **Save to last** | 61; 176; **1,009**; 10,030 | 74; 170; **636**; 8,178 | 64; 132; **293**; 1,235 |
| Times the limit: half; 99% | 2.0; 20 | 2.5; 13 | 2.1; 5.9 |
| The p99 of saves that touch no starved device | 197 | 642 | 236 |
| Late; confessed | 0 | 0 | 0 |
| Handshakes | 4,200 | 22,000 | 550 |
| Servers' cores | 31.1 | 32.2 | 30.7 |
| % stolen, median (most): metadata; gateways; devices | 3 (3); 5 (25); 6 (37) | 12 (33); 3 (37); 6 (46) | 8 (39); 7 (34); 6 (37) |

| Median machine in the first, % of its time | Computing | In the kernel, with sending | Stolen | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Metadata | 20 | 15 | 3 | 1 | 61 |
| Block servers | 12 | 25 | 6 | 2 | 55 |
| Gateways | 16 | 30 | 5 | 0 | 47 |
| Devices | 19 | 26 | 6 | 0 | 43 |

**Why the last were last.** In the first run 98% of the slowest 1% were to or from two machines of devices whose hosts took 37%. In the others they were spread over more such machines. The device that makes 150 saves a second kept up in all three.

### Faults

One run each. *Late* broke promise 4, and *confessed* was on a starved device that said so.

| Workload | Commits a second | Half; 99%; last, s | Late: unheard of; unreadable | [Late before](returning-devices.md#faults) | Confessed | % stolen of gateways; devices |
|---|---|---|---|---|---|---|
| `zone-loss.toml`, without the refill | 7,754; 6,590; 6,045 | 0.42; 42; 112 | 0; **15** | 10,002 | 4 | 7 (55); 7 (47) |
| `morning.toml` | Up to 13,500 | 0.13; 11; 22 | 0; **56,298** | 71,096 | 4,436 | 6 (29); 5 (53) |
| `starved-tenth.toml` | 7,731 | 0.18; 45; 59 | **712; 668** | 1,135 | 38,013 | 4 (28); 6 (46) |
| `zones-restart.toml`, on the build of [the second question's last runs](starved-gateways.md#each-change) | 5,558; 2,812; 3,310 while each was down | 0.18; 13; 43 | 0; 0 | | 0 | 6 (30); 5 (42) |
| `gateways-restart.toml`, on the second set | The full rate 7 s after they returned | 0.09; 31; 45 | **2; 11** | 1 | 0 | 5 (44); 2 (30) |
| `overload.toml`, with saves ending at 60 s, on the second set | 20,387 in the burst | 1.1; 72; 91 | **227; 18,610** | 27,960 | 0 | 5 (24); 4 (9) |

**Two got worse.** After the gateways' restart the backlog lasted 54 s, where it had lasted 35, and the p99 was 31 s, where it had been 17. The starved tenth had more late.

| Workload | Who was late |
|---|---|
| A lost zone | Each had a save of that file waiting to commit. In 9 of the 14 that we traced it hid a colleague's deletion, which is [a known issue](bugs/a-touched-file-kept-its-content-past-a-marker.md#left). Four waited 10 to 14 s for 512 KiB, and one had deleted the file itself |
| The morning | All but 9 were on devices that were catching up, and [41,000 on two members of the busiest folder](busy-members.md#on-the-fleet). Half of the 90,000 were in sync after 0.2 s, 99% after 2.5 and the last after 46 |
| The starved tenth | One slowed member of the busiest folder, by at most 13 s. All but 8 were acknowledged after the slowing had ended, while it still had its backlog, so the checker excuses none. Saves that touch no starved device had a p99 of 8.0 s |
| The gateways' restart | Eleven of the 13 were on one machine, and under 11 s |
| The overload | 16,103 were on two members of the third busiest folder, and at most 13 s late. Quiet folders' p99 in the burst was 13 s |

## What stands in the way

| Must or goal | Holds | Measurement |
|---|---|---|
| The peak breaks no promise, on any machines | In these three runs | It broke once on [more crowded ones](returning-devices.md#the-peak-for-120-s), and [that cause stands](starved-gateways.md#two-things-that-were-not-changed) |
| p50 45 ms, and p99 100 or 250 | No | The median commit takes 44 to 57 ms, against 30, on machines that are half idle. Starved machines of devices set the tail |
| 16 server cores | No | 31 to 32. [A commit's cost](commit-cost.md) has the count |
| Saves that touch no starved device are never late | Nearly | A device that was starved is late for some seconds afterwards |
| None late in a lost zone | No: 15 | Commits wait over 10 s, and some arrivals wait behind them |
| Normal within 10 s of each fault | No | Two zones of this fleet commit 6,000 to 7,800 a second. So 76,000 saves were waiting when the last fault ended, and took 37 s more. With 36 gateways, the day's two zones kept the rate |
| None late at four times the peak | No | The fleet commits 2.5 times the peak, with gateways moving up to 690 MB/s. The 350,000 saves that waited took 64 s, and the busiest folders' members fetch slower than that drains |
| No collapse in restarts and the morning | Yes | |
| Normal within 15 s of those | No | The rate returns within 10 s. Backlogs of 7,000 to 39,000 saves take 18 to 54 s. In the morning commits were normal after about 15 s, but two members were not |

## A rolling upgrade

[`test/faults/upgrade`](returning-devices.md#a-rolling-upgrade) from `290fff5c` to `170a0e83`, once in each order, on one busy machine: 1,800 devices and 12 servers. Nothing was lost, poisoned or failed, and the slowest saves took 1.8 and 2.6 s.
