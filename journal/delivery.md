# Bounding delivery by design

## The problem

Three valves steered by a sampled lag decided what a gateway sent ([delivery-lag.md](delivery-lag.md)). They saw news, which is small and gets through, and not content. On a full link a relay came after
its update, the device fetched, and the gateway read the block again over the same link ([bed.md](bed.md)). Every line was first come, first served, and one gateway's lag slowed every folder of the fleet.

Runs here are one each, on the bed of a 32-core machine that other work held at a load of 35 to 200, unless they say "fleet". **Trust the counts, and only large differences in time.**
Other changes landed meanwhile, so only rows of one table that say so differ by one thing. Latencies are for files up to 1 MiB.

## Options

| Option | Verdict |
|---|---|
| A fixed number of undelivered bytes for each folder | Not built. By arithmetic, 2 MiB holds a 500-member save to 100 MB/s, and 64 MiB for each of ten folders is a minute of a 90 Mbit/s link |
| A fixed number for each gateway | Not built, for the same reason: links differ 300-fold |
| Queue updates in the gateway, and push them against credit | Not built. News would wait behind content, and a device that pulls already skips what was replaced |
| Relay at once, and pull what was dropped from the first gateway (the survey's prototype) | Not built. It needs the event to name a gateway, and nothing in it slows the sender: it left 57 to 905 saves over 10 s |
| **A window of what was delivered in the last second, entered by commits before they are acknowledged, on every gateway with members** | Chosen. By Little's law, what is let in takes about that second at any capacity. The relay is the request for room, so content cannot come after its update |

The same type, `window.Window`, also stands before stores, reads, relays and large blocks. Deleted: three valves and their policy, juries, futility, the shards' delay, the fleet-wide lag,
the steering of each device's allowance, and the device's own steering of its fetches. Two things still react: [large blocks' gaps](#large-blocks), and the times given to commits that are refused at the hard limit, which were not tried without.
A [narrow link](delivery-lag.md#one-device-on-a-slow-link) is as it was.

## Content crosses once

`full-links.toml`: four gateways with 90 Mbit/s coming in, and a doubling.

| | MB into gateways | MB read from block servers | Requests repeated | Over 10 s, of 8,400 | Late | p99 |
|---|---|---|---|---|---|---|
| Before | 1,700 | 827 | 5,529 | 1,002 | 1,559 | 26 s |
| **Windows and awaited relays, alone** | 1,000 | 112 | 58 | 10 | 0 | 6.5 s |
| Later, with homes and several commits out | 746 | 4 | 0 | 0 | 0 | 0.44 s |

The price is a round trip between gateways for a folder with several, and a pause of up to 1.6 s in such folders when one falls silent. The relay now runs beside the store; that was not timed alone.

## A full link going out

One gateway with 500 Mbit/s out, 1,200 devices in folders of up to 50, and 45 saves a second of the peak's mix, four times that for 20 s: about 1.4 times what the link carries.
*Quiet* folders have up to one save a second before the burst. On so small a link, many of them are above an equal share too.

| Span and floor of the window | Order | p50 | Quiet: p50, p99 | Mean store, ms | Late |
|---|---|---|---|---|---|
| The valves | Arrival | 2,079 | | 635 | 7 |
| 0.5 s, 16 MiB; 16 MiB of stores | Wait for each byte | 1,517 | 1,149; 4,580 | 587 | 0 |
| 0.25 s, 8 MiB; stores 0.1 s, 2 MiB | Wait for each byte | 707 | 487; 3,931 | 129 | 12 |
| The same | Lightest folder | 416 | 311; 2,933 | 123 | 0 |
| **1 s, 16 MiB; stores 0.1 s, 4 MiB** | Lightest folder | 992 | 757; 2,797 | 416 | 0 |

- **The stores starve first.** TCP shares a link by connection, and three to the block servers meet a hundred to devices. A quiet folder's block then waited behind 16 MiB of others' on one of them.
- **Waiting in proportion to bytes** gives busy folders equal shares, but makes a quiet folder's one large save wait as long as a busy one's. Ordering by what a folder took in the last 3 s does not.
- **A fetch of what an update left behind has to go before commits.** With turns of its own it got a folder's share while commits added to it. With a 500-member folder and 2.4 times the link, late deliveries fell from 4,490 to 496, over several changes.

### The short span was wrong for the fleet

The best row above is 0.25 s. On the reference fleet at its ordinary peak, **half of all commits then waited**, for 165 to 260 ms, with links to spare. Shards took 190 ms and busy devices' echoes 160, and a window cannot
tell those from a full link. The span is now 1 s. That gives quiet folders about twice the median on a full link, and is why their p99 of 1 s is missed there. A signal of the gateway's own link alone would allow both.

### What is still late

Once commits wait over 10 s, a device that has an unsent save of a file shows that, and not a colleague's revision of it ([busy-device.md](busy-device.md#cause-2-an-arrival-waits-for-this-devices-own-queue)).
No fetch waited at the gateway for nearly as long as these deliveries took, and they are in the busiest folders; they were not traced one by one. The cure is on the device.
At 2.4 times the link with a folder of 500, eight were also late as news. One 1 MiB save to that folder is 8 s of that link.

## Slow devices

| Rule | Result |
|---|---|
| A folder may hold one device's allowance, and 1 MiB for each member | Wrong once the floor was 8 MiB: half a window was less than one allowance. Eighteen frozen devices also held their folder for 4 s again and again |
| Leave out a device whose echo took four times the running median | When a shared link filled, the median rose too slowly. All 18 members were left out at once, and 70 MB were on their way, where the next rule stayed under 34 |
| **Count a device for a fifth at most, and leave it out only if most answers were prompt while its own was awaited** | Chosen. It has no estimate that can be stale |

So two devices can never hold their folder. In a folder of three whose receivers both cannot keep up, they fall behind, unless the gateway is full too.

## Two gateways waited for each other

A commit held room on its own gateway while it asked for room on the others. With two authors, each held what the other needed until it expired after a second. `hot-folder.toml` made **two commits in a minute**.
No test had authors on two gateways with saves large enough. Taking room in a fixed order would cost a round trip for each gateway, so room that may be waited on now lasts 100 ms. Cut to 15 s, that workload then carried 40 of its 50 saves a second, on a starved machine.
A commit also asked for room again after each new epoch, and a small file that was put ahead was announced, so every member fetched it and then got it inline: without that, gateways sent 17 GB and not 26.

That short hold cost the bound whenever a commit took over 100 ms: the test of a full link failed once under load, with 70 MiB undelivered. With 400 ms added to each proposal it reached 59 to 65 MiB in three runs.
A commit that is relayed to one gateway, and follows no other of its series, waits for nothing once it has that room, so it now keeps it for a second: 14 to 15 MiB. The others still have 100 ms.
A second message that extends the hold, once a commit has all its room, would cover those too.

## Large blocks

On a quarter of the fleet, one 8 MiB save to 500 members took small saves' p99 to 4 s. The large blocks themselves took 158 ms each, so their window saw nothing: the devices' machines were what had filled.
So this is a feedback loop. Large blocks are spaced out by how late the echoes of small updates are.

| 50 members behind one link of 900 Mbit/s; the gap alone | Small saves' p99, without and with | The large file |
|---|---|---|
| 16 MiB | 2,281 and 532 ms | 9.5 and 10.9 s |
| 8 MiB, and the gap shortened so that the line ends in 6 s | 879 and 457 ms | 5.2 and 5.5 s |

The 6 s is there because opening a file waits for its first block in the same line. If devices marked mere downloads as `background`, those could give way much further.

## Processor time

The gateway's own fan-out was 3.8% of it, and is 2.7%. The rest was the transport's: writes 36%, the scheduler 19, collection 11 and beats 9. An update is encoded once for each number of blocks that members have room for,
an echo needs no goroutine, and a block that is most of its request is cached where it lies. With the transport's changes, one gateway at 6% of peak went from 460 to between 248 and 279 µs for each delivery, and a quarter of the fleet had 215.
The floor is 50, and the goal 85. Half of what is left is the write and its cipher, at 47 kB for each delivery with the stored copies.
