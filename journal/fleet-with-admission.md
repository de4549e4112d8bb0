# The reference fleet, with admission

## The questions

One machine carries a tenth of the peak, with a p99 of 57 ms. It cannot tell:

1. Whether the whole peak holds for its five minutes, which [once ended unacknowledged](bugs/043-peak-ends-unacknowledged.md).
2. Whether admission, which was tuned with a few gateways on equal processors, keeps promise 4 with 24 on unequal ones, and holds back nothing at the peak.
3. Where the slowest 1% wait when every hop is a real network.

The smallest fleet that answers is the reference fleet, with its block servers' 48 cores on 24 machines for their disks.

## Peak for 300 s, at `5bf5791d`

One run. It carried 8,083 commits a second to the end, with nothing lost, poisoned, or late after its acknowledgment. So the earlier stall was the disks.

| Up to 1 MiB, ms | p50 | p99 |
|---|---|---|
| All. `b510e50f` had 58 and 380, for 120 s | 60 | **1,177** |
| After the acknowledgment | 7 | 464 |
| Folders of up to 1, 10, 100 and 1,000 saves a second | 57, 56, 59, 115 | 318, 389, 1,523, 3,537 |

- **Our guess was wrong that admission is idle at the peak.** A few of the 40 machines of devices were over 85% busy, and commits in busy folders then waited 1 to 2.4 s, with gateways half idle. One machine has no such unevenness.
- **Two fifths of the slowest 1% were one full device's,** in the folder of 440 saves a second. It fell 39 s behind.
- Servers took 30.2 cores: gateways 15.1, metadata 4.7, and block servers 10.4, where twelve had taken 6.2. More servers share each fsync and packet among fewer blocks.
- The checker made [three false accusations](bugs/the-checker-ignored-arrivals-within-a-save.md), all on that device.

## A fiftieth of the day

The question: how busy is a machine of 8 cores with 800 full devices when their packets cross a real network, and do neighbours and zone events work across machines? That sizes the whole fleet. It needs 44 cores.

## Peak again

The question: did [mending admission](overload-again.md) end the busy folders' wait on uneven machines, and do the rules for resting a slow gateway leave healthy ones alone? One machine showed neither fault.

One run each, at `f13e7734`, on other machines than the first, so part of each difference is theirs.

| Up to 1 MiB, ms | p50 | p99 | In folders of 50 and 500 | Mean time committing |
|---|---|---|---|---|
| Before | 60 | 1,177 | 696, 730 | 78 |
| After. Every promise was kept | 55 | **345** | **1,389, 1,602** | 52 |

- Busy folders no longer wait to commit. The tail is again the devices' own machines: half of the slowest 1% were on one. Large folders got worse, since nearly all have a member there.
- Two of the 24 gateways were rested, at about 85 and 240 s. Each was then the fleet's busiest machine, at 81 and 87%. The worst pulses of the run came as their devices moved, so resting may cost more than it saves. That was not separated.
- The servers' 30.3 cores did not change.

`burst.toml` then carried 15,483 commits a second, and broke promise 4 for 44,711 deliveries. One machine of 3,000 devices was over 95% busy, and had 74% of the slowest 1%.
None was excused. We took that to mean that those devices' `status` did not name their processor, but the checker never excuses a processor. Admission lets slow devices count for nothing while most are quick, and so held nothing back for them.
