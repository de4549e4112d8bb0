# Running the fleet on separate machines

The plan was about 470 cores, sized from a first small run. At first only 144 could be had, and later 249. [docs/fleet.md](../docs/fleet.md) has the current figures; this is how they came about. Every figure is a single run on shared virtual machines, with a 20 ms round trip.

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

The lower priority was a change to the rig, and did not stop the load generator from running late. Full devices need machines apart from the light ones before this scenario can say anything about other devices' latency.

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

## Open

- **Where the tail comes from.** At half, a commit took 17 ms at the gateway and its push 2 ms, yet p99 was 690 ms, with machines
  55% busy. At full size the median grew from 0.1 s to 2 s over the run. Suspects, none tested:
  - The load processes. Their heaps grow with the history, each collection stalls thousands of devices, and fresh pages are costly.
  - Light devices that lack a patch's base. Gateways read 0.8 blocks for each commit from the block servers, 152 GB in all, and
    hedged 857,000 times. Real devices would mostly hold the base. Content that missed its ride would look the same.
  - One device asking for more than 512 blocks at once was refused 80,000 times, and each refusal waits 250 ms or more.
- **Relays** are, by arithmetic, two fifths of a gateway's bytes at 28 gateways, and grow with their number. Sending a folder's members to
  the same few gateways would cut that. It is one suspect for scale-out's 2.1×; uneven machines are another.
- **A gateway that is overloaded alone** keeps its devices.
- **A recovering device's updates** can be late when 430 restart on 8 cores. Whether any of that remains with a machine each is not known.
- Burst, failure and the large file have not been run on separate machines since the first release.

## Wrong guesses

- That bytes would be the limit, and block servers' disks the thing to size for.
- That `fsck` could close every run. It needs minutes at this size, so a large run looks each block up on two servers instead.
- That packets were the tunnel's cost. Since pings became beats, a machine has seemed to top out near 350 MB/s whatever the traffic, by arithmetic from two runs.
- That a plan needs no reading. It had put a full device in a folder with 490 saves a second, which a dry run would have shown.
- That runs could be chained with a timeout on each machine. One slow clean-up put the machines out of step and cost three runs.
