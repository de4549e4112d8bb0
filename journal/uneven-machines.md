# The peak and its faults on uneven machines

[A later entry](returning-devices.md) has the runs that followed.

## The questions for separate machines

Each was written before its machines were borrowed.

1. **Did something between `abdba864` and `07e4f053` make the fleet worse?** No. [One run of each](fleet-old-and-new.md) had said so, on unequal machines.
2. **Why does a starved machine of devices fall 25 s behind?** It is full: 95% busy, with a third to a half stolen. Its 3,000 devices share one tunnel and one run queue, and must each take in every save. The profile is flat (decompressing 15%, hashing 14%, TLS 17%), so there was nothing to remove.
3. **Does a planner that every gateway keeps warm end [the collapse that the first shares caused](shares.md#the-first-version-collapsed)?** Yes.
4. **What do this round's changes gain?** On crowded machines, the p99 of committing falls tenfold, and a lost zone's median tenfold. **The peak's p99 does not improve,** since one full device sets it. No must for a lost zone or the peak is met.
5. **Does the fleet come through what had never been played?** Nothing collapsed, or was lost or poisoned. Every run broke promise 4.

## Method

[The reference fleet](where-the-time-goes.md#the-reference-fleet), whose limits are 30 ms for a typical save and 50 for the slowest 1%. *Three eighths* is that much of its load and gateways, with metadata servers of 2 cores. Latencies are for files up to 1 MiB.
`tools/fleet/play` ran the builds in turn. **Each figure is one run,** which is fewer than three. Every run is here, in its order.

| Build | Is |
|---|---|
| A | `abdba864` |
| Old | `07e4f053` |
| First | Shares, with a planner that hands over. It was never landed |
| Warm | Shares as landed, but for the last tuning |
| New | `cafc7c7b`: also one credit, and the metadata servers' changes |
| Newer | `2582312a`, landed as `b7ced0b6`: also shared fsyncs, and more that a starved device says |

*Late* broke promise 4. *Confessed* was late on a starved device that [said so](false-alarms.md#starved-devices), which A and Old could not.

**All runs had `--skip-refill`,** so no refill was tested. A and Old then reported 1,143, 126 and 61 blocks with "no good copy" in a lost zone, since their check asks for two copies and the refill had not made the second. That is inferred. Later builds read the one copy, and found none missing.

## The peak, for 120 s

On a crowded set, without profiling:

| Half; 90%; 99%; last, ms | Old | New | Newer |
|---|---|---|---|
| Starting late | 0.4; 6; **19,750**; 126,136 | 0.4; 6; **36,255**; 150,165 | 0.4; 10; **33,709**; 145,254 |
| Writing | 0.3; 6; 93; 14,180 | 0.3; 5; 96; 2,075 | 0.3; 10; 170; 4,459 |
| Committing | 116; 781; **15,886**; 40,035 | 108; 300; **1,646**; 12,141 | 89; 254; **1,482**; 10,753 |
| Pushing to the last member | 21; 309; 1,586; 4,863 | 15; 207; 1,684; 4,163 | 25; 429; 3,062; 7,333 |
| Fetching there | 0; 0.4; 1,510; 12,507 | 0; 0.2; 247; 10,680 | 0; 0.2; 755; 8,021 |
| **Save to last** | 185; 1,863; **27,551**; 126,236 | 156; 731; **36,541**; 150,288 | 162; 1,050; **34,098**; 145,346 |
| Each load process's p99 until committed: half; 90%; last | 9,264; 24,809; 115,886 | 1,289; 3,135; 134,429 | 1,140; 2,627; 131,202 |
| Times the limit: half; 99% | 6.2; 551 | 5.2; 731 | 5.4; 682 |
| The p99 in folders of up to 1; 10; 100 saves a second | 3,889; 9,210; 26,449 | 997; 2,043; 4,058 | 2,017; 2,885; 4,220 |
| Saves that touch no starved device: half; 99% | | 124; 43,618 | 105; 13,349 |
| Late; confessed | 3 | 1; 0 | 327; 0 |
| Other promises broken | | | [6 and 7](bugs/a-touched-file-kept-its-content-past-a-marker.md) |
| Handshakes | 168,000 | 36,000 | 76,000 |
| Servers' cores | 35.8 | 32.8 | 35.6 |
| % stolen, median (most): metadata; gateways; devices | 8 (11); 12 (61); 13 (57) | 20 (21); 13 (61); 15 (59) | 7 (11); 10 (56); 15 (61) |

| Median machine with Newer, % of its time | Computing | In the kernel, with sending | Stolen | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Metadata | 41 | 25 | 7 | 1 | 25 |
| Block servers | 9 | 20 | 18 | 2 | 56 |
| Gateways | 19 | 30 | 10 | 0 | 39 |
| Devices | 19 | 25 | 15 | 0 | 38 |

**Why the last were last.** With New and Newer, all of the slowest 1% came from the machine of one full device, which makes 150 saves a second, or 1.8% of all. With Old three quarters did. That machine was 90% busy, with only 6 to 12% stolen. A save took it 62 to 79 ms, and saves of one file go in turn, so they began a mean of 68 s late.
On one machine its saves waited mostly in the mutex before the index's fsync. Waking those callers together halved that device's p99 there (2.8 to 1.4 s, and 5.9 to 3.1, side by side), and **did nothing on the fleet.** What is left is a chain of four to six fsyncs, each with its wake-ups.
Next come starved machines of devices, and then spells of starved gateways.

On a quieter set, with profiling:

| | Old | A | First |
|---|---|---|---|
| Save to last: half; 90%; 99%; last, ms | 75; 171; 1,709; 11,579 | 94; 277; 1,859; 19,582 | 77; 242; 1,408; 15,621 |
| Among devices that were not starved: half; 99% | | | 69; 529 |
| Late | 0 | 32 | 0 |
| A needless conflict copy, since [mended](bugs/a-file-that-stepped-aside-did-not-return.md) | 1 | 0 | 1 |
| % stolen, median (most): gateways; devices | 2 (23); 2 (20) | 4 (38); 4 (47) | 4 (19); 3 (53) |

## `zone-loss.toml`

| Machines | Build | Commits a second in the slow; silent; wiped zone's 20 s | Half; 99%, s | Late; confessed | Handshakes | % stolen of gateways |
|---|---|---|---|---|---|---|
| Quieter | Old | 6,721; 3,821; 5,871 | 1.8; 97 | 5,265 | 638,000 | 7 (31) |
| | A | 6,292; 3,637; 4,038 | 5.0; 102 | 6,911 | 629,000 | 7 (14) |
| | First | 6,151; 1,969; 2,264 | 18; 140 | 89,309; 329 | 569,000 | 8 (31) |
| Three eighths | Warm, with one credit | 2,759; 2,840; 3,031 of 3,040 | 0.28; 17 | 3; 1,246 | 140,000 | 10 (22) |
| | Warm | 2,839; 2,655; 3,011 | 0.44; 34 | 11; 0 | 127,000 | 7 (29) |
| | Old | 2,531; 2,836; 3,044 | 0.42; 57 | 3,321 | 183,000 | 12 (17) |
| Crowded | Old | 3,909; 2,866; 2,380 | 23; 134 | 86,156 | 657,000 | 14 (60) |
| | **Newer** | 6,736; 5,518; 4,068 | **2.1; 102** | **23,548; 970** | 430,000 | 14 (56) |

With Newer nearly all the time was in committing (half 1.5 s, 90% 47, 99% 99), and gateways were 75 to 98% busy while a zone was away. Two zones of these machines carry the peak only once folders have settled, so a backlog from each fault outlasts it. Most late deliveries were on [devices that waited for a handshake](shares.md#left).
Three eighths flatter the design: a scattered folder is relayed to at most six gateways there.

A few late deliveries have another cause: a device whose own change to the file waits over 10 s to commit does not show a colleague's deletion, or a revision that may yet merge with its own.

## What had never been played

| Workload | Machines, build | Commits | Half; 99%, s | Late; confessed | Against its must and goal |
|---|---|---|---|---|---|
| `starved-tenth.toml` | Crowded, Newer | 7,529 a second | 0.39; 50 | 40,068; 57,746 | Every late device that the evidence names was in a slowed process. Saves that touch none had a p99 of 8.8 s, against 250 ms |
| | Three eighths, New | 2,858 | 0.40; 49 | 33,274; 20,590 | Likewise, and 5.0 s |
| `gateways-restart.toml` | Crowded, Newer | Over 6,100 a second from 5 s after | 6.7; 63 | 228,258; 232 | No collapse. The peak's rate returned after 55 s, against 15. One save failed with "no such file", which was not traced |
| | Three eighths, New | The full rate from 5 s after | 0.31; 34 | 8,306; 49,298 | Normal after 20 s, but for two starved machines |
| `zones-restart.toml` | Three eighths, New | 71 to 83% while each was down | 0.10; 9.5 | 15; 0 | No collapse. Normal within 10 s twice, and not before the next restart once |
| `morning.toml` | Crowded, Newer | 7,600 to 8,900 a second from 30 s | 0.37; 53 | 1,354,486; 3,005 | No collapse, but a backlog until 50 s after the last return, against 15. Half were in sync after 1.2 s, 99% after 46. The late ones were not sorted into returning devices and others |
| | Three eighths, New | Up to 4,450 a second | 0.10; 4.3 | 2,917; 292 | No collapse. Half were in sync 0.3 s after their return, 99% after 2.4 s and the last after 19 |
| `overload.toml`, cut to 60 s | Three eighths, New | 8,685 a second, or 2.9 times the peak | 1.7; 58 | 73,918; 6,818 | **Late, so missed.** Machines of devices were 80 to 98% busy. Quiet folders' p99 was 24 s, against 1 |

Four times the peak and zones' restarts were not played at full size, nor `day.toml`. No old build was played beside these.

All runs cost 507 core-hours. A mistake left the first fleet idle for eight minutes, which is 40 of those.
