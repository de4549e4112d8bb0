# Shares, and not rests

**Problem.** With no fault at all, the peak's slowest 1% came from spells of 20 to 50 s in which a host took half of one gateway's time. [The protocol](../docs/protocol.md#homes) says what was built, and [the runs](uneven-machines.md) have every figure.

One such gateway under `07e4f053`, by the 5 s:

| Second | % stolen | Ops a second | Storing, ms | A delivery, ms | The fleet's p99, s |
|---|---|---|---|---|---|
| 15 | 1 | 271 | 13 | 32 | 0.4 |
| 20 | 19 | 249 | 43 | 92 | 1.3 |
| 25 | 41 | 250 | 64 | 134 | 1.0 |
| 31 | 43 | 268 | 92 | 297 | 4.2 |
| 36: rested at 34 | 58 | 116 | 169 | 907 | 8.4 |
| 47, with little to do | 62 | 11 | 29 | 49 | 0.2 |

So the warning came 15 s before the rest, in every round trip to another server. A starved gateway is fine with less to do. And the rest moved 8,000 connections within 6 s.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What shows a slow gateway | An empty question's round trip to the median shard. It is 3 to 8 ms at the peak, and 60 with half stolen | Echoes and the line: they are as late at any gateway that has those devices or that backlog, which took a rule about processor time to undo. Neighbours' polls: two gateways cannot tell which is slow |
| How a share falls | At once to limit over lag, then by a tenth a round. By half a round while the fleet's work is easy | A fixed factor: the lag outlasts the cut by three rounds, so it overshoots or is slow. Work done while saturated: it is zero in an idle cluster |
| What leaves first | The busiest folders, by placement. Below three quarters, eighths of the rest by hashing | Placement alone down to a half: the gateway kept 76% of its work, since a tenth of it is folders of 500 |
| When a quiet folder moves | After three updates, which cost about what a handshake does, or within five minutes | Within a minute: a fault of 20 s then moves a third of them, twice, for nothing |
| Who plans | Every gateway hears all reports, and the first that is well plans | A planner that alone hears them: see below |
| Whom a gateway with no share sends away | Those with a call out | All: a slow zone then needs 80,000 handshakes to return |

## Each change by itself

| Change | Before | After | Measured on |
|---|---|---|---|
| Quiet folders are marked as having arrived | Most never were, so "lazy" moves were immediate: 8,000 connections in 6 s | Three updates first | The fleet; a test |
| Shares, with lazy moves | Two gateways with 57% stolen: p99 1.7 s, and 25,700 handshakes | One with 49%: 1.4 s, all from machines of devices, and 5,100 | The fleet, once each |
| The same, with warm planners | A lost zone: p99 57 s, 3,321 late | 34 s, 11 late | Three eighths of it, once each |
| With [one credit](credit.md) too | | 17 s, 3 late and 1,246 confessed | The same |
| A crawl ends with any call of 128 KiB at 2 MB/s | One slow read in 4 s was a crawl, since reads are under 2 MB/s at the peak. A healthy gateway sent 13,000 devices away | Not | A test |
| A silence that goes on is one failure | A folder stayed split for 20 to over 40 s after its path was mended | Under 40 s in 30 runs, where 2 of 24 were over | A test |
| Shares halve while work is easy | A home on 1 Mbit: read after 10 to 14 s | 2 to 8.5 s. `07e4f053`'s rule with the new relays took 9 to 12. With a queue of 50 ms it is 11.1 against 10.5 | A script, 1 to 4 runs |
| Witnesses tell of 2.5 s of silence even in a burst | An idle device left a silent zone after 10.4 s | About 7, by the timers | Not measured |

## The first version collapsed

It passed its tests and the peak. In a lost zone it was far worse than rests: a median of 18 s against 1.8, and 89,000 late against 5,300.

1. **The planner was in the slow zone,** and gave the job up by a table that it could then hardly hand out. Its heir had heard only half of the gateways, and dropped ten as silent.
2. **Each heir began shares from the table,** rounded down, and growth took 18 s. With a new planner every 15 s, six idle gateways had no share for 90 s.
3. **Starved gateways took their own slowness for a crawl,** which is believed for 40 s.
4. **A planner that returned from a cut** counted the others' silence from before it.

So ten gateways carried the peak. Now no state is handed over, a share is whole 15 s after any trouble, a long round trip excuses a crawl, and silence counts only while half are heard.

**Wrong guesses.** We blamed the search for twins for slow moves, but extra connections skip it. We thought that a tested controller was a tested design: every fault above was in handing it over.

## Deleted

Rests, with their five limits, their growth and `recall`. Processor time as a sign. The median of echoes. Missed events as lag. Reports as a call of their own, and a new planner's wait. Each gateway's comparing of crawls.
The code is no shorter: 1,783 lines against 1,733, with the shedding of idle connections.

## Could two zones carry the peak?

`cluster status` adds up each gateway's busiest minute of heavy work, by its whole machine, and warns if that is over three quarters of the other zones' cores. The reference fleet is 55% busy, which is 83% of two zones. At that it did carry 8,600 commits a second once folders had settled, with no room to drain. The warning has only unit tests.

## Left

The first three and the last of these were [taken up](returning-devices.md).

- **Handshakes are not ranked.** When the third zone was wiped, about 4,000 devices with no connection left waited 12 to 20 s, while gateways greeted 4,000 a second, many of them extra connections. That was most of the run's late deliveries. Mark an extra one in its TLS hello, and give it a turn last.
- **Folders that moved to the returned zone** were heard of up to 16 s late. Its gateways' first reads of logs are the likely cause; it was not traced.
- **A gateway that stays slow is tried too eagerly.** Load follows a share by 15 s, so it is whole again before it is loaded, and stalls for a second every 25 s. Let a share that was cut twice grow more slowly, but not after a zone's fault.
- **Shares change often on crowded machines:** 36,000 and 76,000 handshakes in a peak, against 168,000 with rests.
- **Two verdicts remain.** `leaving` judges silence, in 1.7 s, where the planner would take over 3. It also fires on a gateway that is seconds late.
- **A fetch does not follow its folder,** as a late commit does.
