# What a lost zone leaves the gateways busy with

## The question for separate machines

**After every server is back, what keeps all 24 gateways busy while almost nothing commits?** The copy on one machine is cured by a patch that does not cure the fleet, so only the fleet can answer.
One run of `zone-loss.toml` at `290fff5c`, on the reference fleet. Each server's counters are read every 5 s, and its processor and goroutine profiles every 15 s, through the drain.

## The answer: handshakes that lead nowhere

The hosts stole 11 to 19% of the gateways' time, and 28 to 53% of one metadata server's until 120 s. The run was ended at 170 s, still collapsed, so it has no verdict. It cost 45 core-hours.

| All 24 gateways, a second | 0 to 10 s | Slow zone, 20 to 30 | Silent zone, 50 to 60 | All back, 100 to 110 | 150 to 160 |
|---|---|---|---|---|---|
| Ops committed | 6,394 | 5,357 | 544 | 502 | 737 |
| Connections accepted | 1,367 | 1,690 | **25,000** | **35,000** | **27,000** |
| Of those, greeted | 1,263 | 1,170 | 511 | 105 | 552 |
| MB received; stored | 388; 299 | 771; 267 | 949; 71 | 670; 55 | 1,339; 115 |
| Cores | 20 | 24 | 33 | 27 | 42 |
| Gateways that are ready | 23 | 21 | 8 | 0 | 9 |

At 112 and 142 s, TLS handshakes were 53 and 47% of the gateways' profiles, not counting the kernel's share or the tunnel's. From 84,000 to 170,000 more waited for a turn.

1. **The fleet can greet 4,000 connections a second,** as it did while it was set up. Each hello reads the device's access from the control group's one leader, whose machine was then 95% busy. A zone holds 80,000 connections.
2. **From the silent zone on, 43,000 to 66,000 hellos were waiting for that read** in each profile that we summed. The leader takes them in order, and a device gives up after 10 s. So most reads were probably for devices that had gone.
3. **Each change of leader adds as many calls again.** A gateway shows a new leader its mark "once on each connection", but calls that start together each do so: 43,000 to 57,000 at once.
4. **The lease waits in the same queue, and lapses.** The gateway then sends its devices away, and refuses each hello after its handshake. A device pauses only for one kind of refusal, and this is another, so it goes straight to the next gateway (read in the code).

A device without a gateway made only 0.55 handshakes a second, since the gateways could make no more. So a pause of up to a second would change nothing.

**Wrong guesses.** The study on one machine blamed scattered homes and resent content. Both are here, but the first peaked in the slow zone, which the fleet survived, and the second is not what the processors were doing.
That copy had a 25th of the devices and an eighth of the metadata servers' processor time, so its leader was never the limit.

## On one machine

**The cause has a test on a simulated clock:** `TestAZonesDevicesMakeFewHandshakesWhileNoGatewayCanServeThem`. It allows each device the one handshake in four seconds that the fleet can make. `290fff5c` made 448 where it allows 144.

**The collapse itself has no fair copy yet.** We tried [12,000 devices](zone-crowd.toml) with a silent zone, once each, on a machine at a load of 80 to 400.

| Cores of each metadata server; gateway | Saves a second | Build | Result |
|---|---|---|---|
| 0.2; 0.35 | 200 | `290fff5c` | No collapse: 13,000 dials, and a p99 of 2.3 s |
| 0.1; 0.2 | 100 | `290fff5c` | A storm of dials, up to 5,600 a second, and no recovery in 240 s |
| The same | 100 | `2a38c813`, with paced handshakes | Up to 3,600 a second, and no recovery in 130 s |
| The same, with no fault | 100 | `290fff5c` | It keeps up, but the metadata servers use 97% of their caps |

So the second setting leaves nothing to recover with, and cannot tell a cure from none. Try 0.15 next. [The fleet](fleet-old-and-new.md) could tell.
