# Giving folders homes

**Problem.** Devices picked gateways at random, so on 24 gateways a save was relayed 5.4 times for 10.2 deliveries. Gateways sent 1.9 times what devices received,
on machines whose links were the limit, and each gateway added made more work. [scale-out.md](scale-out.md) had rejected moving *devices*: memberships are random, so no
placement of whole devices helps. Moving *folders*, each on a connection of its own, does. [docs/homes.md](../docs/protocol.md#homes) says what was built.

All runs here were on one machine that other work kept at a load of 45 to 115, so only counts and bytes are evidence.

## The floor

Three stored copies are 0.42 of the bytes delivered, so with no relay the ratio is 1.42 (less, since blocks are now stored compressed). Traffic is Zipf: the busiest folder alone is 0.6 of one
gateway's fair share with 3 members, and 1.4 with 12. So the hard part is not relays but balance.

## A model first

Expected work on the plan of `peak.toml`, 24 gateways, seven seeds. "Busiest" is in and out together, over what the mean gateway would carry with no relays.

| Placement | Relays a commit | Bytes ratio | Busiest: median, worst seed | Connections a device |
|---|---|---|---|---|
| Devices at random | 5.42 | 1.96 | 2.14, 2.21 | 1 |
| One hashed home | 0 | 1.42 | 2.34, **5.13** | 2.32 |
| A hashed home for every 25 members | 0.14 | 1.44 | 1.96, 3.04 | 1.85 |
| And no folder over half of a gateway | 0.27 | 1.45 | 1.82, 1.96 | 1.85 |
| Over a quarter | 0.38 | 1.46 | 1.62, 1.87 | 1.85 |
| Over a sixteenth | 1.14 | 1.54 | 1.55, 1.75 | 1.85 |
| A quarter, and each gateway lowers its hashing weight while it is 15% over | 0.44 | 1.47 | 1.26, 1.41 | 1.85 |

Our first idea, a pure function of the folder and the gateways, removes the relays and **leaves the busiest gateway as busy as before**. Widening does not cure that: it brings relays back
sooner than it evens anything. Weights do, but they are a loop on the gateway's own load, and each step moves hundreds of quiet folders in the hope of moving one busy one.

So hashing places everything, and one planner moves the exceptions. A folder's work does not depend on where it is, so this is bin packing and not feedback. `homes/peak_test.go` plays the
real saves, with their noise, against the real planner:

| 24 gateways, five seeds | Relays a commit | Busiest over the mean | Folders placed | Memberships moved a second, of 287,000 |
|---|---|---|---|---|
| A home for every 25 members | 0.16 to 0.52 | 1.18 to 1.31 | 35 to 43 | 7 to 17 |
| For every 13 (kept) | 0.32 to 0.68 | 1.21 to 1.35 | 19 to 30 | 1 to 4 |

13 was chosen for latency: a fleet gateway's link carries about 280 MB/s, so 1 MiB to 25 members is 90 ms. It costs 0.015 of the ratio. The busiest gateway is the one with the busiest folder, which has three members in most seeds
and cannot usefully be split. On 96 gateways at the same load that folder makes it 2.6 times the mean, but no busier than on 24. With 6 gateways there are 0.28 relays a commit, and with 24 0.36, where there were 2.6 and 5.4.

## Smaller choices

| Question | Chosen | Why not the other |
|---|---|---|
| Who computes a home | The main gateway | A hash and a policy in devices could never be changed |
| Where a folder goes when its home fails | The main connection | The next in the hash order takes a handshake, just when thousands want one |
| Which home a member takes | Its position among the members | Twelve members hashed over four homes split as 6, 1, 3, 2 |
| Commits on the main connection, and only updates from the home | No | One relay for 46% of commits, and every save would depend on two gateways |
| A slow gateway | Leaves altogether | It costs 4% of the capacity, and a share would need tuning |

The brake added up a device's folders in its one gateway. Homes would have silently multiplied the threshold by the number of connections, so the device now carries the counts between gateways.
That trusts the device no more than before: reconnecting always cleared the sum.

Counting members costs a device's access about 300 more keys read, at the studio's sizes. A stored count would have needed a new format.

## Measured

3% of the peak on 8 gateways, for 20 s, one run each:

| | Without | With homes |
|---|---|---|
| Gateways received | 763 MB | 243 MB |
| Sent, over what devices received | 1.60 | 1.35 |
| Gateways' processor time for each delivery | 573 µs | 479 µs |
| Their memory | 1.8 GiB | 1.3 GiB |

On a bed of 6 gateways with a 20 ms round trip, killing one gave a p99 of 0.18 s for the saves of that second, since most devices had another connection. Pausing one gave a slowest save of 2.2 s, which is the time to notice a silence.

## What went wrong

**The first run on the reference fleet collapsed,** and homes had three parts in it.

1. There were 1.9 times the connections, each with a beat every 1.1 s, on machines that pay by the packet. A device with two gateways is now beaten to every 5 s, and each tells it
   when the other falls silent. By arithmetic, beats went from 109,000 a second before homes, to 206,000, to 70,000.
   Nearly half of those went to the 30% of devices with one connection, so these now keep their first, random one as a second: 51,000 beats for 15% more connections, and no handshake when a gateway fails.
2. The devices' machines were overloaded, so gateways lagged in turn, and the planner rested some, about four in ten seconds to judge by the moves. That was 20,000 moves for nothing. We had made "slow" absolute, and capped the number that rest, but not the rate.
3. The control group changed its leader. The last nine gateways to hear of it each blamed itself, because one other had heard, and sent away 9,000 connections. Devices closed every doubted connection and dialled again,
   and a gateway that refused after the handshake was followed at once by the next. The handshakes kept the control group silent.

The rule that we had missed: **trouble comes to many at once, so reacting to it must be free or rare.** Doubt now closes nothing; it only stops using a connection. A gateway whose trouble over an eighth share waits 5 s.
The table loses one gateway in 10 s, and none for lag when most lag.

**The wrong signal for a slow gateway.** At first it was how long work waited for a full window. A gateway short of processor time is seconds late long before its window fills.
The median time of its echoes, against the other gateways', sees that at once. `slow-machine.toml`, one run each, with the other changes of that hour:

| Signal | Saves over 1 s, of 4,790 | Slowest | Normal again after |
|---|---|---|---|
| A full window | 485 | 17 s | 23 s |
| Echoes | 219 | 5.4 s | 10 s |

The goal, a p99 that at most doubles, holds once the gateway has left, and is missed in a run so short that those seconds are over 1% of it.

**A connection that nobody watched.** One that was no longer wanted was kept until its calls ended. If its gateway had just been cut off, they ended after 30 s. `test/network` found it in one run of four.

**A brake that forgot.** The device dropped its count of harm at every welcome, taking each for a change of access. A promotion brings one too, and so does a change of the map. A second reading found it: 300 deletions at one home, the main gateway stopped, and 300 at another all got through. A welcome now says whether the access is the same. A newly dialled main connection still forgets, since it may have missed a release.

## Deleted

Balancing by the count of devices, sending devices away in proportion to lag, refusing greetings while doing so, and the device's own move after a slow commit.

## Next

- Remember the homes across a restart. A start now takes 2.85 handshakes, of which 0.7 are thrown away.
- Send a large file's fetches to all of a device's connections, so that 8 MiB to 13 members does not come from one link.
