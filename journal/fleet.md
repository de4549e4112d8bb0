# Running the fleet on separate machines

The plan was about 470 cores, sized from a first small run. At first only 144 could be had, later 249, and at last 390. [docs/fleet.md](../docs/fleet.md) has the current figures, and [fleet-cells.md](fleet-cells.md) those that these runs led to. Every figure is a single run on shared virtual machines, with a 20 ms round trip.

| Run | Result | What followed |
|---|---|---|
| A tenth of peak, 84 cores, 3 gateways | p50 36 ms, p99 1,042 ms; about 250 ms after the first 5 s | Packets, not bytes, were the limit: one gateway's tunnel took 74% of a core, and by arithmetic idle pings were most of them. Pings became a one-way beat every 1.1 s. Blocks up to 1 MiB now ride with their commit, which saves two round trips |
| A fifth, same machines, after both changes | p50 41 ms, p99 546 ms, with the tunnel at 78% | Twice the load for the same tunnel time |
| Hot folder, 45 kB mean, 3 gateways | p50 1.8 s, slowest 5.0 s; 36 of 59 rounds had a single winner | 1.1 GB/s filled three tunnels. Rounds overlapped, so racers no longer shared a parent; the checker found nothing overwritten. The workload now uses the median file, 8 KiB, and ran on 8 gateways: two changes at once, and neither to the product |
| Full peak, 144 cores, gateways sharing machines with block servers | 30 s of load had not drained 100 s later | See below |
| Half of peak, same layout | The same, starting about 20 s in | |
| A quarter, one role to a machine | p99 182 ms for five minutes | The size used for the other scenarios |

## The reconnection storm

One gateway, with a share of 8,500 devices, accepted 160,000 connections in two minutes, and spent 45 to 53% of its CPU on TLS handshakes. The metadata servers sat at 20%. A busy link made a gateway look out of touch, so it sent all its devices away, and their handshakes and catch-up made the next one look out of touch. Too few machines started it, but the design kept it going.

Now a gateway that merely lags does not shed devices, shedding goes in waves, and a device that is greeted slowly waits longer before it moves again. On one machine, with a link capped at half the offered load, reconnections fell from 220,000 to 7,000. On separate machines a burst to 4,050 commits/s then held, at a p99 of 500 ms. That is no like-for-like proof: the failed half-size run had twice the devices and another layout.

## The power cut

Three runs, with 750 devices:

| Run | Last in sync | Small saves' p99 around it | Checker |
|---|---|---|---|
| First | 13.1 s | 9.8 s | A silent overwrite; late updates, on healthy devices too |
| Restarted devices at the lowest CPU priority | 14.1 s | 5.3 s | The same overwrite; late updates |
| Overwrite fixed | 13.8 s | 7.9 s | Late updates, on recovering devices only |

The overwrite: with its index rolled back, a device showed an old revision to an application, then learned of its *own* later one. The client took that for a restore by the same person, which makes no conflict, and let the application's save replace it. Only real restores are exempt now. Four small runs on one machine did not show it; the long recovery of a crowded machine opened the window.

The lower priority was a change to the simulator, and did not stop the load generator from running late. Full devices need machines apart from the light ones before this scenario can say anything about other devices' latency.

## Full size, on 249 cores

[overload.md](overload.md) has the work that came first. It showed: none of these runs fell into a storm.

| Run | Result | What followed |
|---|---|---|
| 24 gateways, 20 load machines | A bug in the simulator, minutes old, ended it after 25 s. By then three gateways had each sent 5,000 devices away as "cut off from the block servers" | The probe that judged this had to open a connection through a congested tunnel. Any answer from a block server now clears the doubt. Seven machines became gateways |
| 31 gateways, 20 load processes | A load process ran out of its 12 GB after 110 s | No leak showed in a heap profile: machines on busy hosts had fallen behind. The mix made 87,000 deliveries/s of 57 kB, and was brought to 82,700 of 53 kB, still above the stated size |
| 29 gateways, 23 load processes | One load machine fell behind again, and the run was stopped | A third of its time went on the first touch of fresh pages, which these machines make costly. So a backlog grows the heap, and that grows the backlog. Two slow machines were left out |
| 28 gateways, 4 metadata servers | Five minutes at 8,019 commits/s, nothing lost, latency missed | |
| Half | Every promise kept, p99 690 ms | |
| Power cut of 3,000, on machines of their own | Others kept their p99, where it had risen to 7.9 s. The last was in sync after 19.8 s | The lowest priority for restarted devices is gone: it starved them |

A gateway's machine spent 0.7 cores on the gateway and 1.1 on the tunnel.

At full size on those machines, p99 was 13 s for light devices' saves and 94 s for all, and promise 4 broke for 569 memberships. The median
grew from 0.1 s to 2 s over the run. With each server confined to one core, 1×, 2× and 4× the servers carried 5,792, 9,851 and
12,194 commits/s, and 4× broke promise 4. An idle device took 27 KiB of a gateway's memory.

## Making the simulator cheaper than what it measures

Two things were known from those runs: the machines were busy for 164 cores of which tunnels took 94, and a run could not say
where a save had waited. So the next attempt began with the simulator.

| Problem | Options | Result |
|---|---|---|
| Light devices fetched whole blocks for want of a patch's base: 0.8 block reads for each commit | A larger cache (peak writes 127 GB). Deriving content from the plan, which cannot know which save won a race. **Content in 1 KiB pieces that each begin with their seed**, so that any block, edited or not, reduces to a few numbers | 1 to 2% of arrivals are fetched. That lightens the load, so later figures are not like for like with earlier ones. In one way it is stricter: a device may use only a base that its own file held, where it could use any recent block of its process |
| Heaps grew with history | The block cache is gone, and a revision is kept as two objects where it was nine | About 1 GB for 4,000 devices. The profile is the protocol client's own: TLS 23%, decoding and hashing 16%, collection 12% |
| One application made all of a full device's saves, about 100 a second | Keeping full devices out of busy folders would hide a real case. **Sixteen applications, in turn for each file**. Turns go by a stem that names keep through renames, or a reader could meet its neighbour's half-written file under a new name | The busiest device needs 146 a second, and twice that in the burst |
| That device still fell 90 s behind | The profile showed ext4 without a journal searching past recently deleted inodes, under the fault disk's one lock | On tmpfs it kept up. Its syncs were always simulated, so nothing measured is lost |
| Rolling back 3,000 indexes counted as recovery | It is done while the device is off | |
| 107 devices restarting beside a gateway, on 8 cores | Same priority: in sync in 3.0 s, others' p99 1,689 ms. **The idle class**: 4.1 s and 49 ms | An option, because on a saturated machine it starves them |

**Cells.** By arithmetic, deliveries and beats were over half of the tunnels' work. A machine that holds a gateway and the devices
that start on it sends neither. That is weaker evidence, since TCP sees no round trip there: cold connections' small
receive windows, which cost a 1 MiB save 200 ms, cannot show. So an eighth of the devices stayed on machines of their own, a
real 20 ms away, and are reported apart.

Playing every scenario on one set-up was considered and dropped. Set-up and checking take about a minute, and one scenario's
backlog or full disk would have spoilt the next.

Of 74 random workloads on the new simulator, one raised a false alarm. A device saved the same single byte to two files, neither save
kept its name, and the checker matched each to the other's revision. It now tries the name's stem before the content alone.

## Every scenario at its stated size

The runs took half an hour. None was lost to the simulator. A rehearsal on five machines came first, and the cluster then grew.
The simulator, the layout, the gateways ([delivery-lag.md](delivery-lag.md)) and the cores all changed since the last attempt, so the gain cannot be shared out among them.

| Run | Result | What followed |
|---|---|---|
| Peak, 33 cells | Every promise kept; p99 428 ms, and 552 ms for 50 members. Block reads fell to 0.14 for each commit | Two slow machines held two fifths of the slowest 1% |
| Failures; power cut | Slowest small save 3.0 s; in sync after 12.2 s | Others' p99 rose to 933 ms although the restarts had only idle time. Machines went from 48% to 85% busy, and half of the slowest 1% was on one of those two |
| Burst, without those two as cells | 15,000 commits/s for 8 s, and later under 400 for another 8, with machines 25% busy. Three updates were over 10 s late | A third machine had turned slow. Its queue of fetches counted as lag, and one gateway's lag held commits on all. That rule was loosened |
| Peak again, the heaviest shares on the fastest machines | Worse: 524 ms, and 574 ms for 50 members | The second fastest machine became the slowest halfway through |
| Burst, 38 cells, with the looser rule | 15,801 commits/s, no commit held, every promise kept. But 14% of saves took over 10 s | One gateway's block requests waited 9.7 s on average, while its updates lagged only 0.1 s. So it looked healthy, and kept its devices |

Both bursts failed on a single machine out of dozens, and a different one each time. Save-to-last makes that everyone's problem: a
folder of 50 has a member on most machines.

## Open

- **A gateway that is late with content, but not with updates,** was the burst's miss. It now sends devices away
  ([delivery-lag.md](delivery-lag.md#one-machine-stopped-the-fleet)), but the burst has not been run since.
- **A full device in a very busy folder** sends about 20 ops in each commit, and its commits took seconds once it fell behind. With no
  fault at all, 1% of that folder's saves wait 1 to 2 s to show on it, apparently behind its own unsent changes to the same file.
  Half of its lock waiting is for index and journal syncs, where a caller whose data is already durable queues behind newcomers.
- **Relays** are, by arithmetic, over half of a cell's network bytes, and grow with the number of gateways.
- **Every device a real 20 ms away** needs more machines than could be had. The far eighth did about as well as the rest, except in folders of 3,
  where the busiest device is among them.

## Wrong guesses

- That bytes would be the limit, and block servers' disks the thing to size for.
- That `fsck` could close every run. It needs minutes at this size, so a large run looks each block up on two servers instead.
- That packets were the tunnel's cost. Since pings became beats, a machine has seemed to top out near 350 MB/s whatever the traffic, by arithmetic from two runs.
- That a plan needs no reading. It had put a full device in a folder with 490 saves a second, which a dry run would have shown.
- That machines could be ranked by speed. A benchmark at the start picked out some slow ones, but a ranking from five minutes of real load
  was wrong ten minutes later. Only the product can route around a slow machine.
- That the second peak would meet the goal without the two slowest machines. Others took their place.
- That runs could be chained with a timeout on each machine. One slow clean-up put the machines out of step and cost three runs.
