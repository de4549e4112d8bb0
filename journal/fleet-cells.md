# The fleet's figures with devices beside their gateways

These were the manual's figures, and the README's headline was this page's p99 of 428 ms. They were true of what they measured, and misled twice over:

- **The layout was easier than the goal's.** 86% of devices reached their gateway over loopback. With every device a real 20 ms away the p99 was 38 and 82 s
  ([docs/fleet.md](../docs/fleet.md)). The page did state the layout, but a caveat does not stop a figure from being read as the answer.
- **"Passed" meant that news came in time.** The checker did not ask when content was readable, so it passed a burst in which devices waited 40 s for it.

The rest of this entry is the page as it stood, so "today" means the release `aaee897`. [fleet.md](fleet.md) tells how the runs came about.

| Scenario | Goal | Result | Checker |
|---|---|---|---|
| [Peak](#peak) | p99 of 500 ms up to 50 members, and 1 s for 500. None over 10 s | **Missed** for 50 members: 552 and 574 ms. The second run also missed for 3 members, and had one save of 16 s | Passed twice |
| [Burst](#burst) | 16,000 commits/s for 30 s, none over 10 s | **Missed:** 15,801/s, with 14% of saves over 10 s | Passed. An earlier build broke promise 4 |
| [Failure at peak](#failure-and-power-cut) | The slowest small save within 5 s | Met: 3.0 s | Passed |
| [Power cut at peak](#failure-and-power-cut) | 3,000 devices in sync within 15 s. Others keep their p99 | In sync in 12.2 s. **Missed** for the others: 933 ms, from about 250 | Passed |
| [Hot folder](#hot-folder-and-large-file) | One winner and 49 conflict copies each time. None over 10 s | Met: the slowest took 334 ms | Passed |
| [Large file](#hot-folder-and-large-file) | Each block read about once for each gateway. Small saves keep their p99 | Reads met. **Missed** for small saves: 97 ms, from about 44 | Passed |

Save-to-last runs from when a save was due until its content is readable everywhere. The checker's 10 s run from its commit until each
member has heard of it, so a run can miss the goal and pass the checker. [sizing.md](../docs/deploy.md#sizing) covers scale-out and stored data.

## Machines and method

| Machine | Cores | Runs |
|---|---|---|
| Cell | 8 | A gateway, a block server, and an equal share of the light and full devices, which start on that gateway |
| Far | 8 | The same share of devices, on any gateway, with a 20 ms round trip in the network |
| Metadata | 4 | One of four metadata servers |
| Lead | 4 | The rendezvous and the checker |

| Set-up | Cells | Far machines | Machines with only a block server | Cores in all | Far devices |
|---|---|---|---|---|---|
| A | 33 | 5 | 0 | 324 | 15,786 |
| B | 31 | 5 | 2 | 324 | 16,665 |
| C | 38 | 6 | 2 | 388 | 16,362 |
| D | 6 | 0 | 0 | 68 | 0 |

They are virtual machines on shared AMD EPYC hosts. Their speeds differ by up to a factor of two and change from minute to minute, and their network is a tunnel in software that uses their cores. Each figure is from one run, with clock error of at most 20 ms. A and B ran commit `b7b95e3`, and C and D `9811ccf`. [simulation.md](../internal/sim/README.md) defines the measures, and what full and light devices do.

**Where this is easier than a real studio:**

- A cell's devices reach their gateway over loopback, with the 20 ms added in software, so TCP sees no round trip. That holds for 86 to 87% of devices, and for all on D. Traffic between servers, and that of far devices, crosses the network.
- Full devices keep their files on tmpfs, and their syncs are simulated. Servers use their disks, where an fsync takes under a millisecond. Packets are up to 60,000 bytes.
- The busiest full device was put on a fast far machine. On B and C, slow machines got the lighter shares or no devices.

The one full-size run with every device a real 20 ms away was on 243 cores, with an older build and simulator. It had a p99 over 13 s and broke promise 4 ([the journal](fleet.md#full-size-on-249-cores)). That layout has not been run since.

    vouch-sim prepare workloads/peak.toml --dir kit --lead LEAD --meta METADATA \
        --block CELLS --gateway CELLS --load CELLS,FAR --full-load CELLS,FAR \
        --near-gateways --round-trip 20ms
    vouch-sim machine kit HOST --dir DIR --device-dir /dev/shm/run

## Peak

Five minutes of `peak.toml`: 120,000 devices, of which 3,000 are full. Both runs had 2.43 million saves of 53 kB on average, 8,082 commits/s and 81,900 deliveries/s, with nothing poisoned, lost or undelivered.

| Save-to-last, ms | On A | On B |
|---|---|---|
| All saves: p50, p99 | 60, 428 | 67, 524 |
| Slowest; saves over 10 s | 3,234; none | **16,113; one** |
| p99 up to 1 MiB: 3 members | 383 | **580** |
| 12 members | 380 | 366 |
| 50 members | **552** | **574** |
| 500 members | 626 | 635 |
| The same four, in folders with a far member | **548**, 390, **552**, 626 | **1,029**, 356, **574**, 635 |
| The same four, for saves by far devices | **547**, 351, **541**, 564 | **1,669**, 336, **583**, 614 |

| Use | On A | On B |
|---|---|---|
| Cores: metadata, block servers, gateways | 5.7, 23, 33 | 5.9, 24, 34 |
| Their peak memory, GiB | 3.3, 11, 31 | 3.2, 11, 30 |
| Cores: light devices, full devices | 34, 15 | 34, 16 |
| Cells busy, on average and the busiest | 57%, 69% | 61%, 71% |

Two things make most of the slowest 1%. One is whichever two or three cells are slowest at the time, since a folder of 50 has members on most machines. The other is a far, full device in the busiest folder, which has 3 members and 440 saves a second. Its machine accounts for a third of the slowest 1% on A, and two thirds on B.

## Burst

`burst.toml` doubles the peak rate for 30 s.

| | On C | On B, the earlier build |
|---|---|---|
| Commits/s during the burst | 15,801 | 9,735 |
| Small saves due then: p50, p99 | 220 ms, 40 s | 4.7 s, 57 s |
| Slowest; saves over 10 s, of 729,585 | 58 s; 101,593 | 76 s; 335,204 |
| Checker | Passed | **Promise 4 broken**: three updates took up to 10.4 s |

On C one cell's network was full, at about 400 MB/s. Its devices heard of each revision in time, but waited 40 s and more for the content, and the gateway did not send them elsewhere. The typical machine's devices had small files within 2 s at p99, and were back to normal 10 s after the burst. On B one slow cell made every gateway hold commits back.

A gateway now sends devices away in that case, which has [not been run at this size](#changes-since-these-runs).

## Failure and power cut

Both ran at the full peak rate, on A. Nothing was poisoned, lost or undelivered.

| `failure-at-peak.toml`: killed for 10 s | Small saves' p99 | Slowest |
|---|---|---|
| A metadata server | 556 ms | 2.1 s |
| A block server | 280 ms | 2.0 s |
| A gateway | 900 ms | 3.0 s |

In `power-cut-at-peak.toml`, all 3,000 full devices returned together, each with over 2,000 files, torn files and a stale index. Half were in sync after 3.3 s, and the last after 12.2 s. Eleven unsent saves, whose record was rolled back, were found whole in quarantine. Other small saves' p99 was 301 ms while the devices were off, and 933 ms counting the 10 s after, when it reached 1.4 s in the worst second.

About 80 devices restarted on each machine, beside its servers. For this run they had only idle processor time (`--full-yield`).

## Hot folder and large file

Both ran on D, with their own smaller fleets and not beside the peak load.

- **`hot-folder.toml`:** 50 of 500 members raced every second, with files of 56 kB on average, beside 43 collections. All 59 rounds had one winner and 49 conflict copies. p99 was 285 ms.
- **`large-file.toml`:** 1 GiB reached the last of 500 members after 90 s. The block servers read 5.8 GB for six gateways, small files included. Among 400 small saves a second, p99 over the first minute was 97 ms and the slowest took 1.7 s. Most of that rise came in the first 15 s, after which p99 stayed near 60 ms.

## Changes since these runs

**Today's code has not been run at full size.** These changes bear on the figures above, and have [run on one machine only](delivery-lag.md#where-it-stands):

| Change | Could affect |
|---|---|
| A gateway that waits for the block servers sends devices away, and keeps content that missed its ride for 20 s | The burst, and gateways' memory |
| One gateway's waiting fetches never hold all commits. Small content is held back at 600 ms of lag, not 0.8 or 1.5 s | The burst |
| Servers allow for their own slowness before they ask another or take a detour | The burst, and failures |
| A device whose updates wait 2 s behind content [reconnects](../docs/protocol.md#when-updates-lag), and opens bulk connections | The burst, and the large file |
| The client's later fixes and speed work | Full devices, and the power cut |

Peak, failure and power cut also came before the looser rule for holding commits that the burst on C had.
