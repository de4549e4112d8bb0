# The peak and a lost zone, before and after

## The questions for separate machines

1. **Once admission is steered by queues, what holds the busiest folders back?** `--scale` thins them, so only the whole peak shows it.
2. **Do the changes to failover end [the collapse](zone-loss-at-full-size.md)?** A patch that cured the small copy did not cure the fleet.
3. **What do they gain over `290fff5c`, on the same machines?**

## The answers

1. **A starved gateway did,** since a commit waits for room on every gateway that it is relayed to. With the later changes the p99 of committing was 3.4 s in one run, and 0.56 s in the last.
2. **Yes.** Commits go on through each fault, at 54 to 95% of the peak. The goals for a lost zone are still missed by far.
3. **At the peak, nothing that these runs can show.** Two runs of one build differ threefold, by which machines are starved. Promise 4 broke in every run.

No run that was judged lost or poisoned anything.

## Method

[The reference fleet](where-the-time-goes.md#the-reference-fleet), with the limits counted there: 30 ms for a typical save, and 50 for the slowest 1%. Latencies are for files up to 1 MiB.
Seven runs had one set of machines, in this order: old peak, A's zone, A's peak, old zone, B's peak, old peak, B's zone. That is fewer than three of each.

| Build | Is |
|---|---|
| Old | `290fff5c`'s servers and client, under today's simulator |
| A | `abdba864`: admission by queues, batched access, paced handshakes, standby homes |
| B | `6fdd5682`: also, late commits follow their folder, and a starved gateway rests for longer |

Each machine runs `vouch-sim machine`, beside a script that reads the kernel's counters and its server's metrics, so that a run which is cut short still tells something.
A zone's loss was judged once the devices had handed their records in, without waiting for the refill. So those runs had no `fsck`, and the refill was not timed. All runs, with those below, cost 375 core-hours.

## The peak, for 120 s

| Half; 90%; 99%; last, ms | Old | Old, again | A | B |
|---|---|---|---|---|
| Starting late | 0.4; 3.6; 131; 6,414 | 0.3; 3.2; 156; 17,832 | 0.3; 2.7; 44; 3,863 | 0.3; 2.2; 1,074; 24,720 |
| Writing | 0.3; 3.8; 73; 3,788 | 0.2; 3.8; 70; 17,001 | 0.3; 2.4; 45; 3,746 | 0.2; 2.6; 97; 9,304 |
| Committing | 66; 164; **1,376**; 17,165 | 63; 153; **3,647**; 26,100 | 71; 213; **3,355**; 20,601 | 65; 165; **561**; 6,744 |
| Pushing to the last member | 12; 183; 971; 10,159 | 10; 183; 1,948; 11,231 | 10; 105; 769; 5,424 | 9; 248; 7,211; 19,514 |
| Fetching there | 0; 0.1; 283; 10,977 | 0; 0.2; 306; 19,918 | 0; 0.1; 146; 12,080 | 0; 0.1; 439; 14,172 |
| **Save to last** | 98; 402; **2,367**; 17,208 | 92; 446; **6,964**; 26,130 | 98; 333; **4,373**; 21,079 | 92; 546; **10,254**; 26,598 |
| Each load process's p99 until committed: half; 90%; last | 1,097; 2,777; 7,648 | 2,410; 7,424; 12,388 | 2,382; 6,557; 17,939 | 474; 672; 24,432 |
| Times the limit: half; 99% | 3.3; 47 | 3.1; 139 | 3.3; 87 | 3.1; 205 |
| Late deliveries | 9 | 1,911 | 1 | 6,230 |
| Breaks of [promise 7](bugs/a-lost-save-kept-its-name-past-a-marker.md) | 1 | 0 | 48 | 0 |
| Devices' dials | 24,500 | 52,200 | 71,500 | 54,700 |
| Servers' cores | 30.5 | 30.8 | 31.3 | 30.8 |
| % stolen, median (most): metadata | 5 (9) | 7 (7) | 6 (12) | 6 (19) |
| Block servers | 13 (46) | 13 (37) | 11 (39) | 11 (35) |
| Gateways | 8 (49) | 12 (35) | 12 (38) | 12 (33) |
| Devices | 10 (46) | 8 (48) | 11 (38) | 8 (47) |

| Median machine with B, % of its time | Computing | In the kernel, with sending | Stolen | Waiting for a disk | Idle |
|---|---|---|---|---|---|
| Metadata | 36 | 27 | 6 | 2 | 24 |
| Block servers | 10 | 21 | 11 | 2 | 54 |
| Gateways | 16 | 29 | 12 | 0 | 44 |
| Devices | 18 | 25 | 8 | 0 | 48 |

The old build's shares are within 7 points of those.

**Why the last were last.**

- **With B, one machine of devices.** From 30 s its host took 50 to 75% of its time. All of the slowest 1% were from it or to it, and so were the late devices that the evidence names. Its saves began up to 25 s late. The others' commits were the quickest of the four runs, which may be luck.
- **With A, waiting to commit,** mostly in the busiest folders. The planner rested a gateway five times, and the worst seconds were around those rests.
- **With the old build, both.**
- **The typical save still waits for the metadata servers:** with B a gateway waited 24 to 57 ms for the shard, and 13 to 25 for storing.

## `zone-loss.toml`

| | Old | A | B |
|---|---|---|---|
| Commits a second in the slow; silent; wiped zone's 20 s, of 8,100 | 6,832; 2,903; 1,404 | 7,679; 6,907; 6,546 | 6,512; 4,522; 4,388 |
| Save to last, s: half; 90%; 99%; last | 119; 188; 224; 261 | 0.42; 15; 48; 79 | 2.9; 56; 109; 131 |
| Of that, committing: half; 99% | 26; 206 | 0.32; 48 | 2.3; 108 |
| The p99 in folders of up to a save a second, s | 198 | 12 | 48 |
| Late deliveries | 2,818,591 | 263 | 5,135 |
| The last save was acknowledged at, s | 276 | 142 | 162 |
| Devices' dials | 3,700,000 | 537,000 | 942,000 |
| % stolen, median (most): metadata; gateways; devices | 5 (11); 12 (52); 10 (44) | 8 (14); 8 (24); 11 (41) | 9 (9); 11 (33); 11 (39) |

**With A the last were a few busy devices.** Folders of over 100 saves a second had a median of 14 s, and three load processes made three quarters of the slowest 1%. From 130 s the gateways' lines were empty, and 1,400 ops a second were still coming. So one device drains its backlog too slowly. A also made [one needless conflict copy](false-alarms.md#real).

**B did worse than A, and one run each cannot say why.** Its gateways lost more to their hosts, but a fault among the changes between the two is as possible. Up to 27,000 commits waited in gateways' lines, against 11,000. Three load processes again made nearly all of the slowest 1%, which is the size of the busiest folder. Play the two in turns before building on either.

## Three runs on the way

These had other machines, no old build beside them, and profiling on.

| Build | Run | Result |
|---|---|---|
| `6f24821e`: the small fixes | The peak, for 60 s | p50 110 ms, **p99 40 s**, 2,825 late. Four gateways had 44 to 63% stolen. The planner dropped one each 10 s, and a relay waited 84 to 741 ms on average |
| The same | The zone, cut short | It came through the slow and the silent zone. At the wipe nothing committed for 25 s, because of [another bug](bugs/a-cancelled-flush-passed-for-damage.md) |
| `dc7d38c6`: all late gateways rest at once | The zone, cut short | Never under 2,300 ops a second, and never back to 8,000. The planner changed its table about 30 times: resting eight gateways made others late, and it swapped them. One metadata server had 47% stolen |
