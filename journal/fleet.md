# Running the fleet on separate machines

The plan was about 470 cores, sized from a first small run. Only 144 could be had, so the stated sizes were out of reach. [docs/fleet.md](../docs/fleet.md) has the current figures; this is how they came about. Every figure is a single run on shared virtual machines, with a 20 ms round trip.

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

## Open

- **Scale-out.** Offering 2.5 times capacity to gateways confined to one core was a poor way to find capacity. At 1× the gateway committed about 1,400 a second while saves kept coming, and more once they stopped, which suggests that refusals cost it real work. At 2× and 4× nothing finished in time and no profile was kept. Six metadata servers are not the cause by themselves: on one machine, with two threads for each process, the 2× layout carried the 1× load and passed. Next: raise the rate in steps from below.
- **The large file** fills each machine's tunnel, and small saves queue behind it. Whether the queue is in the gateway or the network was not separated.
- Full peak needs about four times these machines, or a cheaper network.

## Wrong guesses

- That bytes would be the limit, and block servers' disks the thing to size for.
- That `fsck` could close every run. It needs minutes at this size, so a large run looks each block up on two servers instead.
- That runs could be chained with a timeout on each machine. One slow clean-up put the machines out of step and cost three runs.
