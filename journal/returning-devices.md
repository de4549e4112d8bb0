# What a returning device costs

**Problem.** [Most late deliveries](uneven-machines.md) were on devices that waited for a handshake or for a log: 23,548 in a lost zone, 228,258 after the gateways' restart and 1.35 million in the morning.

## The questions for separate machines

Each was written before its machines were borrowed.

1. **With handshakes ranked, logs read for a crowd at once and devices that return to their homes, what is then late in a lost zone, in a restart of every gateway and in the morning, and what keeps the backlog from draining?**
   One machine has a fiftieth of the devices, so no line there is ever seconds long, and three eighths of the fleet [flattered the design](uneven-machines.md#zone-losstoml). So it is the whole fleet, once, with profiles.
2. **Does a late gateway's sending all its devices away end the slow zone's lateness? And what is late in the peak, the starved tenth and the morning, now that handshakes are not?** The last three have not been played with these changes.
3. **What do the musts come to with everybody's changes, with the refill, and beside `de0ad409` on the same machines?**

## It was the lines, and not the cost

From the earlier runs' profiles and counters:

| A connection needs | It costs | It waited because |
|---|---|---|
| A handshake | About 0.9 ms of a gateway. So 120,000 are about a second of all 96 cores | A gateway of 4 cores had one turn, whose holder also waited in the run queue. That made 250 to 450 a second, extra connections among them. One profile had 99,000 waiting |
| Its access | About 0.16 ms of the control group's leader, in a dozen reads | It hardly did |
| A page of each log that has moved on | One call | A gateway had 32 out, over all shards, at 100 to 200 ms each. That profile had 20,000 waiting, and a busy folder joined the line again for each page |
| The files that it was promised | A read each | The new gateway did not know of the promise, so they ranked as catching up. And a connection had 8 reads out, which is 80 files a second |

## Each change

The fleet had no run to spare for each alone. The first three were measured there only together, and with [the shards' limit](commit-cost.md#a-shards-limit-held-the-backlog) and another layout.

| Change | Before | After | Measured on |
|---|---|---|---|
| A device with no connection shakes hands first, on every processor. Extra connections have half | 4,300 and 7,400 greetings a second in a restart's first two spans of 10 s | 9,100 and 9,800 | The fleet |
| A crowd's logs are read in shared calls, with a line for each shard | 2,000 devices made 2,000 calls | Under 100 | A test |
| A device returns to the home of the folder that it last heard of, or with one home, to its standby | 4,808 handshakes in a morning, and 7,312 in a restart | 3,663, and 7,441 | A fiftieth on one machine, once. At its load of 280 the restart's greetings were so slow that devices may have tried second gateways |
| A share that falls again grows more slowly | A gateway that can carry 40% was overloaded for 116 rounds of 1,200 | 36. Our guess had been under 30; the test asks for under 60 | A test. **The fleet's peak shows no gain:** see below |
| A gateway whose news is 2 s late sends all its devices away | About 2,000 heard late in the slow zone | Under 30 on the second set, and 533 on the third | The fleet |
| A moved device's small fetches rank as promised for 10 s | One waited behind 95 of 96 old files | Behind under 24 | A test |
| A connection's reads are bounded by size, and a late fetch follows its folder | 8 reads of 8 KiB | 64 | Tests |

| Rejected | Why |
|---|---|
| Resuming TLS sessions | It saves the signatures, a third of a handshake, and not the key exchange. It helps at another gateway only if they share a key, with which any could pass for any device |
| A standing connection to each standby | 19,000 connections on a gateway, which may open 20,000 files |
| Remembering that the tables of frozen and restricted devices are small | It would save half of an access, but a cache would then decide who is frozen |
| Moving a folder after eight updates, not three | By arithmetic it saves two cores of handshakes, and costs two of relays |
| A witness that tells of a late gateway | Quicker, but a second way to leave. Try it for the 533 |
| A status that blames the processor for a lost connection | It would be false on any busy device that is offline |

**Wrong guesses.** We expected scattered folders to fill the links. Relays were 12 GB of the 590 that gateways carried in a lost zone.
We first let a connection have 64 reads of any size, which held five times the room while block servers stalled; a test showed it.

**Mechanisms did not fall.** The slots for logs went, and five rules came: about 280 lines, for 60.

## The fleet

[The reference fleet](where-the-time-goes.md#the-reference-fleet), with its 156 cores **divided otherwise:** metadata servers have 8 and block servers 3, where both had 4. So figures compare with earlier entries' only through `de0ad409`, which was played on it at the peak alone.
Three sets of machines were dealt, and none was picked. Every run is here, in its order within its table. The first two sets ran with profiles, and skipped the refill.
They took 458 core-hours. About 45 of those went on the last set after its last run's devices had finished: give devices' machines back at `devices machines done`.

| Set | Build | % stolen, median (most): gateways; devices |
|---|---|---|
| First | `3c80dd59` | 5 to 8 (35); 4 (41) |
| Second | `749574a1`, with the rules for late gateways and for a moved device's fetches | 8 to 13 (58); 11 to 17 (55) |
| Third | *New* is about `cb9c0294`, and *newer* is `1141add9` | 11 to 15 (66); 9 to 17 (55) |

### The peak, for 120 s

The limits are 30 ms for a typical save and 50 for the slowest 1%. The first column is the second set's, and the rest took turns on the third. *Old* is `de0ad409`, which had two runs and not three.

| Half; 90%; 99%; last, ms | `749574a1` | New | Old | Newer | Old | Newer |
|---|---|---|---|---|---|---|
| Starting late | 0.4; 7; 34,482; 141,711 | 0.4; 5; 289; 16,548 | 0.4; 4; 546; 48,757 | 0.4; 8; 1,011; 27,275 | 0.4; 7; 23,714; 122,459 | 0.4; 4; 4,197; 101,699 |
| Writing | 0.3; 7; 106; 2,387 | 0.3; 4; 77; 2,381 | 0.3; 4; 79; 4,787 | 0.3; 7; 145; 23,521 | 0.3; 7; 127; 12,058 | 0.3; 4; 81; 999 |
| Committing | 56; 114; 337; 5,157 | 69; 163; 1,126; 10,194 | 70; 187; 1,179; 21,450 | 69; 205; 2,499; 17,806 | 73; 246; 3,909; 36,157 | 69; 176; 692; 7,453 |
| Pushing to the last member | 15; 221; 1,864; 3,604 | 14; 169; 914; 3,407 | 12; 148; 789; 2,575 | 20; 472; 3,413; 14,203 | 20; 390; 5,426; 8,280 | 11; 144; 801; 2,844 |
| Fetching there | 0; 0; 318; 3,512 | 0; 0.1; 134; 6,160 | 0; 0.1; 133; 3,809 | 0; 0.4; 5,495; 32,024 | 0; 0.4; 1,296; 14,655 | 0; 0.1; 132; 3,524 |
| **Save to last** | 93; 424; **34,844**; 142,008 | 106; 377; **2,164**; 18,380 | 102; 393; **3,281**; 48,829 | 131; 993; **10,821**; 35,804 | 131; 1,290; **24,466**; 122,547 | 100; 375; **4,934**; 101,800 |
| Times the limit: half; 99% | 3.1; 697 | 3.5; 43 | 3.4; 66 | 4.4; 216 | 4.4; 489 | 3.3; 99 |
| Each load process's p99 until committed: half; 90%; last | 311; 568; 131,101 | 942; 1,883; 10,508 | 773; 5,355; 31,186 | 1,697; 5,251; 18,638 | 2,976; 7,318; 108,163 | 498; 1,868; 72,501 |
| The p99 in folders of up to 1; 10; 100 saves a second | 672; 684; 849 | 1,118; 1,355; 1,693 | 988; 1,245; 2,070 | 3,203; 4,616; 10,564 | 3,365; 4,195; 11,383 | 673; 701; 1,454 |
| % of the slowest 1% from the busy full device's machine | 100 | 27 | 39 | 8 | 99 | 95 |
| Late; confessed | 0 | 0 | 0 | **394**; 9,132 | **1,052**; 1,231 | 0 |
| Handshakes | 38,000 | 93,000 | 60,000 | 110,000 | 104,000 | 66,000 |
| Servers' cores | 33.0 | 34.5 | 33.4 | 34.8 | 35.0 | 32.9 |

| Median machine in the last run, % of its time | Computing | In the kernel, with sending | Stolen (most) | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Metadata | 16 | 15 | 20 (42) | 1 | 47 |
| Block servers | 13 | 25 | 14 (33) | 3 | 41 |
| Gateways | 18 | 29 | 11 (66) | 0 | 41 |
| Devices | 20 | 26 | 11 (37) | 0 | 41 |

**These runs do not tell new from old at the peak.** Each moved with its hosts by more than the builds differ, and the old one also kept every promise once. So the better median than the last entry's 162 ms is the layout's or the machines'.

**Why the last were last.** The full device that makes 150 saves a second still takes 62 to 89 ms over each, on a machine that it shares with 3,000 others, and one file's saves go in turn. In the new run that broke promise 4, 73% of the slowest 1% went to one starved machine of devices.

### Faults

*Late* broke promise 4, and *confessed* was on a starved device that said so. Nothing was lost or poisoned in any run.

| Workload | Set | Commits a second | Half; 99%, s | Late: unheard of; unreadable | Confessed |
|---|---|---|---|---|---|
| `zone-loss.toml` | [Before](uneven-machines.md#zone-losstoml) | 6,736; 5,518; 4,068 | 2.1; 102 | 19,552; 3,996 | 970 |
| | First | 6,533; 5,823; 6,419 | 1.0; 83 | **17,555; 12,474** | 26,856 |
| | Second | 7,239; 6,635; 6,707 | 0.57; 50 | 2,184; 12,187 | 6 |
| | **Third, with the refill** | 6,465; 6,096; 5,861 | 0.85; 90 | **533; 9,469** | 2,668 |
| `gateways-restart.toml` | Before | The full rate after 55 s | 6.7; 63 | 219,900; 8,358 | 232 |
| | First | Within 15 s | 0.12; 21 | 0; 1,427 | 0 |
| | **Third** | Within 15 s | 0.17; 17 | **0; 1** | 1,348 |
| `starved-tenth.toml` | Before | 7,529 | 0.39; 50 | 40,068 in all | 57,746 |
| | Second | 7,447 | 0.26; 47 | 49,258; 7,150 | 32,790 |
| | **Third** | 7,450 | 0.41; 45 | **75; 1,060** | 59,288 |
| `morning.toml` | Before | Up to 8,900 | 0.37; 53 | 1,303,392; 51,094 | 3,005 |
| | Second | Up to 11,100 | 0.22; 19 | 41; 105,160 | 6,472 |
| | **Third** | Up to 12,100 | 0.24; 32 | 537; 70,559 | 43,626 |
| `overload.toml`, with its saves ending at 60 s and not 150 | **Third** | 17,913 in the burst | 6.1; 91 | 7,526; 20,434 | 44,732 |

The overload did not collapse: its backlog of about 300,000 saves was gone at 130 s. But quiet folders' p99 in the burst was 43 s, and 27,548 of the late deliveries were on devices that were not starved. One save of 1.2 million failed, and we did not find out why. The cut leaves the burst whole, but makes the recovery easier.

The first run also named two revisions as shown out of order. A light device had recorded a deletion again after the file's revival. One was traced and reproduced; the other's history was not kept.

The refill ended 264 s after the wiped zone returned, and every block then had two copies.

### Who was late

- **In a lost zone, on the first two sets,** four fifths or more were on one machine of 3,000 devices, which was 89% busy. On the first its host took half of it for most of the run. On the second only 9% was stolen, so the checker rightly excuses nothing there.
- **On the third, 9,351 of 10,002 were on two members of the busiest folder.** Its backlog drains faster than they fetch, once their updates come without content. The 533 unheard of were acknowledged in the slow zone's first 10 s, as far as the kept histories show. About 120 were single files, mostly on a device whose own change to that file was waiting to commit.
- **In the starved tenth,** all but one of the 1,135 were on two processes that had been slowed. The report counts 966 as on devices that were not starved, since they were acknowledged after the slowing, while one member of the busiest folder still had its backlog. Among the other devices the p99 was 7.8 s.
- **In the morning,** 70,553 of the 71,096 were on devices that were catching up after their own absence, 543 on starved ones, and **none on any other.** On the second set it was 104,940 of 105,201. Half of the returning devices were in sync after 0.4 s, 99% after 4.5 and the last after 40; before, that was 1.2 and 46.
  Promise 4 is of *connected* devices, and its one excuse is a device that cannot carry its folders and says so. It allows no time for catching up, and the checker gives 10 s from the return. So these count as broken: a member that missed a minute of the busiest folder was late with up to 19,600 revisions.
  A full device opens any of them on demand once it has heard of it, which the checker does not try.

## What stands in the way

| Must or goal | Measurement |
|---|---|
| Normal within 10 s of a zone's fault | **Two zones of these gateways carry the peak and no more.** The quick ones then move 330 to 420 MB/s, which is their tunnel's limit, and handshakes are 19% of their processors' time. Each fault leaves 30,000 to 40,000 saves behind, most of them in its first 10 s. Three zones drain 1,000 to 2,500 a second, so the next fault comes first. The last backlog was gone 30 to 50 s after the last fault |
| None late in it | The busiest folder's members, above. Either that folder's commits wait for its members' fetches, against the rule that a slow member costs only itself, or a device needs a window of over 4 MiB |
| Normal within 15 s of a restart | Greetings end within 10 s and the rate is back within 15. The 41,000 saves that waited take until 35 s |
| A p99 of 250 ms at the peak | A host takes half of a gateway, another one every 10 to 20 s. Up to 1,000 commits then wait there for the 2 to 5 s that its folders take to leave. Machines of devices that are over 85% busy add the rest |
| 16 server cores | They use 33 to 35. [A commit's cost](commit-cost.md) has the count |

## A rolling upgrade

`TestARollingUpgradeFailsNoSave` checks every save of 8 folders, in both orders, but has two devices and two gateways, so homes, shares and crowds hardly come into it.
`test/faults/upgrade` plays 1,800 devices, 45 of them full, on 12 servers in three zones, and the simulator's checker judges it. Each run has 10,966 saves, and starts from `290fff5c`.

| Devices | First upgraded | Lost, poisoned or failed | Slowest to `3c80dd59`; `1141add9`, s |
|---|---|---|---|
| Old | Metadata servers | 0 | 2.9; 1.6 |
| New | Gateways | 0 | 2.7; 1.6 |

One more pair gave no verdict: an old gateway was gone before its turn, and the logs were not kept. Other tests were running, and take ports from the same range, which is our guess. `PORT` moves the script's.

## Playing the day

A thousandth of `day.toml`, with its large file cut to 8 MiB, started and ended on one machine with the third set's new build: 120 full devices, 43 faults, 315 s, and every promise kept. The whole has [since been played](the-last-runs.md#the-day).

| Machines | Cores | Run |
|---|---|---|
| 3 | 8 | Metadata servers |
| 30 | 3 | Block servers, with 11 GiB of disk each |
| 36 | 4 | Gateways |
| 185 | 8 | 649 devices each, 20 ms from the rest, with 5.8 GiB of files in memory |
| 1 | 8 | The lead, which needs 32 GiB |

    go build ./cmd/vouch-sim
    ./vouch-sim prepare workloads/day.toml --dir day --lead LEAD --meta METADATA --block BLOCK \
        --gateway GATEWAYS --load DEVICES --quiet-cores 1 --neighbour-port 8000 --patience 180s
    # On every host, within five minutes:
    DEVICES=/dev/shm tools/fleet/play HOST /var/tmp/run RESULTS ./vouch-sim day

The lead's `RESULTS/day/progress.txt` follows the run. Machines of devices are free at `devices machines done`, before the refill, which took over 5 minutes.
