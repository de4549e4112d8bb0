# What grows with the number of servers

**Problem.** Four times the servers carried 2.1 times the commits, against a goal of 3.2, and broke promise 4.
[docs/sizing.md](earlier-figures.md#scale-out) has today's figures.

## A fair test on one machine

Separate machines were too dear to repeat, and so uneven that the slowest decided the result.

| Option | Verdict |
|---|---|
| More processes on the same processors | Measures nothing: the hardware has not grown |
| A core for each server | 4× is 32 servers, which leaves none for the devices |
| Eight servers to each four cores | An idle role lends its time to a busy one, as no real machine does |
| **A cgroup for each server, with half a core** | Chosen. Data is in memory, since one disk would not have grown either |

The old ratio also flattered: its 1× had barely reached its capacity. With half a core, every size is offered well over its own.

## What we found

The trials here were on a machine that other work kept at a load of 80 to 200, with a quarter of a core for each server. So rates are
rough, and counts of system calls are the better evidence.

| Cause | Evidence | Cure |
|---|---|---|
| Slow calls started a storm of questions and tunnels | 4× fell to 150 commits/s, where 1× made 690 | [finding-leaders.md](finding-leaders.md) |
| Every gateway decoded every commit | By reading | [A gateway selects its folders](gateway-fan-out.md#a-gateway-selects-its-folders) |
| The same frames, spread over more connections, stopped sharing packets | A saturated gateway made 4.9 writes for each commit at 1×, and 7.7 at 4× | Below |
| Reads were repeated after a fixed 25 ms, on one more server each time | 857,000 hedges in the full run. A server without the block answers at once, so a read of over 75 ms asked them all | Patience follows the mean and spread of recent reads, and doubles |
| Each change of interest went to every gateway alone | By arithmetic, 280,000 packets when one of 30 gateways fails | Changes gather for 20 ms after the first |

The full run's 0.8 block reads for each commit match, by arithmetic, light devices that lacked
a patch's base: 15% of saves on 7 gateways each. They now hold it. A relay is no longer queued behind 2 MiB of others, where it would come too late to ride.
We concluded that lost rides were not the trouble. On separate machines 10 to 25% of small arrivals then had to be fetched, against 1 to 3% on one.
A relay is one TCP stream with no quorum to hide a stall, which is our guess at the cause; it was not confirmed.

## A starved gateway blames the others

With a quarter of a core each and twice its capacity offered, the 4× cluster still broke promise 4, in three runs of three. A gateway whose own
run queue is a second long sees every server as slow. It sent each store to a fourth block server, which then handed the copy over, and it
left working paths for detours, each of which repeats every call and every follow. A store's patience now adapts like a read's, between 0.5 and 3 s,
and a detour never replaces a path that has answered since the race began.

| One run each | Detours | Copies handed over | Commits/s in the last step | Promise 4 |
|---|---|---|---|---|
| Before | 30 | 9,311 | 1,671 | Broken, by 0.7 s |
| After | 0 | 3,805 | 2,475 | Kept |

## Sharing packets without a timer

Go runs a new goroutine next, so a connection's writer left with one frame although a hundred handlers were ready to add theirs.
A timer would gather them, but a caller that waits for each answer would pay for it every time. The writer now yields once instead.
It waits exactly as long as the process is behind, and not at all when it is idle.

| 4×, saturated | Writes for each commit, in a gateway | Its CPU for each | Commits/s, of 4,000 offered |
|---|---|---|---|
| Before | 7.7 | 983 µs | 2,090 |
| The writer yields | 3.4 | 648 µs | 2,870 |
| And no frame is written in haste while yields take over 1 ms (kept) | 4.2 | 487 µs | 3,990 |

One run each, and the machine was quieter for the last, so the third row is not shown to be better than the second.

A metadata server's shards apply a round in parallel, so yielding does not gather their events. While it is pacing its rounds anyway, its
events wait a twentieth of the pause. By arithmetic, that takes each of four servers with 30 gateways from 10,000 packets a second to 3,000.

## How much of the loss is the machine

The first figures were 2,864, 4,876 and 7,049 commits/s, or 2.5 times, with each size alone on the machine. A processor is slower when its neighbours
are busy, so we hoped that most of the shortfall was the machine's. The control is four separate 1× clusters at once, which keep as many processors busy as one 4×.

| Run | 1× alone | Each of four 1× at once | 4× | 4×, over their mean |
|---|---|---|---|---|
| First, on a busier host | 2,356 | 2,420 to 2,685 | 6,972 | 2.7 |
| Second | 3,052 | 2,454 to 2,531 | 7,338 | 2.9 |
| Third | 3,483 | 2,918 to 3,213 | 8,497 | 2.8 |

The hope was wrong. By the medians the machine takes 4 down to 3.4, and the product takes that down to 2.4. The last column is also far steadier than the ratio to 1× alone.

Relays are the likely cause. With two gateways, a commit in a folder of three is relayed 0.75 times, and with eight 1.64 times. Counting its
arrival, three stores, two deliveries and both ends of each relay, gateways move its content 7.5 and 9.3 times. That arithmetic alone gives 3.2, and more connections
share fewer packets. No profile was taken at 4× to confirm it. If it holds, further doublings lose less, since relays cannot pass two.

## Not built: keeping a folder's members together

Relays are 44% of a gateway's bytes at peak with 30 gateways, and nothing but placement removes them: a gateway with a member
needs the content once, from somewhere. They travel compressed already. We modelled moving devices, on the peak workload's memberships.

| Devices go to | Relays for each commit | Devices moved, of 120,000 | Busiest gateway's deliveries, over the mean |
|---|---|---|---|
| Any gateway | 5.6 | | 1.2 |
| Their largest folder's | 4.5 | 92,000 | 2.2 |
| Their busiest folder's, among the top 1,000 | 2.5 | 9,300 | 2.3 |
| The same, with no folder over a tenth of a gateway | 3.2 | 9,200 | 1.4 |
| The same, among the top 3,000 | 2.7 | 26,000 | 1.3 |

So only steering by traffic pays, and it would save about a fifth of the bytes. We left it out. It would pull against the moves
that relieve a lagging gateway, and where a device's gateway is near it, a move turns one relay into a long-distance delivery for each member.
Relays are bounded by the deliveries that they feed, so they flatten as gateways are added.
