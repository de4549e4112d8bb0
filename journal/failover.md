# Failing over without a collapse

**Problem.** At full size, losing a zone stopped commits for minutes after every server was back. [docs/homes.md](../docs/protocol.md#homes) and
[the protocol](../docs/protocol.md#homes) say what was built.

**The cause,** from profiles of `290fff5c` on the reference fleet:

1. A zone is 80,000 connections, and each hello read its access from the one control leader, which managed 4,000 a second.
2. After a change of leader, each of those 50,000 waiting calls vetted the leader by itself.
3. The lease was renewed on the same connection, so leases lapsed, and gateways refused hellos after the handshake.
4. A refused device went straight on to the next gateway. That made 30,000 handshakes a second, half of all gateways' processor time, for one greeting in fifty.

We had suspected the search for twins and `EverythingChanged`. The second never fires in a failover, and the first was small beside the handshakes.
The small copy of the collapse had pointed at scattered members, which is what remained once this loop was broken.

## On the reference fleet

`zone-loss.toml`, one run each, **each on another set of machines,** and with other changes to admission between them. So they show kinds of behaviour, and are no fair comparison.

| Build | Result |
|---|---|
| `290fff5c` | Collapse from the silent zone on. Half of the devices had no gateway |
| With the first five rows below (`6f24821e`) | The slow and the silent zone were survived at over 6,000 ops a second. At the wipe commits stopped for 25 s, because a second metadata server wrongly rebuilt itself |
| With standbys, lazy moves and resting in one step | No stop: never under 2,300 ops a second. But it did not return to 8,000, and the median arrival took 20 s at the end. Two gateways and a metadata server had 40 to 60% stolen |
| With rests by processor time (`abdba864`) | No collapse: 6,500 to 7,700 commits a second in each fault, a median of 0.4 s, 263 deliveries late, and all drained by 143 s. The p99 was 48 s, nearly all of it a few busy devices' backlogs, while gateways' lines were empty |

On that last set of machines the plain peak's p99 was **worse: 4.4 s against 2.4 s** for `290fff5c`, with 1 delivery late against 9 and the same median. That is one run each.
The planner rested five gateways, against one, and each had 25 to 67% stolen around then. A spike came with each rest. Whether the starving or the move made it is not known.

## Each change by itself

The fleet could not be played once for each, so these come from each change's own test or script, or follow from the rule that it replaced.

| Change | Before | After |
|---|---|---|
| Silent homes leave together | 12 of 36 took 125 s | One step, after 15 s and now 4 s |
| Each of a folder's homes is drawn by itself | 1.41 moves for each needed one, by an earlier count | Under 1.25 |
| The lease has its own connection, and unread bytes are no silence | No renewal while a shard's events go unread; a busy reader hung up on its peer | Renewed; kept |
| Access is read in batches, a leader is vetted once, and folders' members are remembered | A call for each device, and up to one more. 143 to 177 µs each, at both ends together | Under 20 calls for 2,000 devices. 48 to 58 µs |
| Handshakes are spaced, and a refused hello is repeated on its connection | 448 handshakes from 24 devices in an outage of 20 s | At most 144 |
| A crowd's hellos share the search for twins | 11 calls for each hello, on 12 gateways | Under 0.25, at 2,000 hellos a second |
| A standby for each home | Members on their own main connections | One gateway, in another zone |
| Quiet folders move within a minute | Every member dials at once | A thirtieth of them in the first 2 s |
| A silent connection is kept, and only its calls are given up | A handshake for each return | None |
| Shared lateness moves nobody | Half the gateways late: all of those sent everyone away after 5 s | None do |
| A cut is no crawl | A mended zone sent devices away for 40 s more | It serves within 6 s |
| Late answers from peers count | A gateway on 1 Mbit kept its readers for 21 s | 6 s |
| A device on a "slow link" tries one other gateway | 16 to 19 s for each save of 900 kB | Under 3 s |

**One gateway that is very starved is left no sooner than before, and perhaps later.** `slow-machine.toml` with `--cores gateway1=0 --cores gateway2=0.04`, on a machine at a load of 90 to 290:

| Build | Small saves over 1 s, of 4,790 | Over 10 s | p99 of the worst 5 s, s |
|---|---|---|---|
| `290fff5c` | 237, 235 | 0, 0 | 3.2, 5.8 |
| Calls end in their own time; a first rest of 20 s | 420, 270, 483 | 11, 0, 2 | 9.3, 7.9, 8.7 |
| A late commit follows its folder; 80 s (kept) | 554, 404 | 4, 0 | 6.1, 7.3 |

The load differed too much to rank the last two. Devices used to leave by themselves after a second of failures, and now wait 5 to 9 s for the planner.
In one of the last runs the gateway left as silent, which carries no rest, came back 5 s later, and made two deliveries late.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A hello while the lease is out | Refused at once, and asked again on the same connection | Holding it at the gateway. The device could not say why it is offline, and old gateways would still refuse |
| Finding twins | All gateways are asked, in shared batches | One registrar by hash forgets everything just when a zone goes. Letting a known instance in first lets both copies commit for a moment |
| When to dial a standby | At once only for a folder with two updates in 10 s, or a late commit | Always: two zones then need more connections than their gateways have files. Lazily from the very start: the handshakes would land in the peak |
| Who paces moves | Each device, by its folder's traffic | The gateways' 600 arrivals a second, which split every busy folder for up to 18 s |
| Slow or only busy | By the processor time that a late gateway got | By its work, as before: see below |
| Priority for the lease's goroutine | None | Polling its socket from a timer would jump Go's run queue. The profiles showed no run queue that long |

## Wrong guesses

**Resting by lateness flapped.** We let all gateways that were 600 ms late rest at once, up to a third. The planner then changed its table 35 times in 130 s.
Resting eight made some of the other sixteen late; "work" counts deliveries, and so falls at a gateway that is overloaded; and one failure ended all rests, which began again a second later.
The runs' own figures gave a better sign. Starved gateways that were saturated got 0.7 to 1.1 cores against a median of 0.9, and healthy ones that were overloaded got 1.7 to 2.0.
That rule, and the two below, came from that run's figures. With them the planner made 11 changes in the same workload, on other machines.

**Commits stayed behind.** A folder went home, but its commit kept its place in the stand-in's line, which was by then 50 to 100 s long.

**A quarter of a gateway's files were kept for large transfers,** which used about 200 of those 4,500, while thousands of connections a second were refused.

**A quick download was to prove a link wide,** and so end its "slow" state. That freed one reader in three. The others had gone back to the slow home and clogged again, and made no download afterwards.

## Deleted

A device's strikes, spells, patience and settling. Leaving after a second of failed calls. Advice to move for balance. Paced arrivals. The pause between failed homes' leaving, and two special cases for a gateway that nobody answers.
An open connection is now left for three reasons: it is silent, it is clogged, or its gateway says so.

## Left

Rests have since become [shares](shares.md), which also covers idle main connections and the warning about two zones.

- **Raft's beats share a connection with its entries,** and a shard's beats with its events. Neither was seen to matter.
- **A subscription that waits for the lease asks every 100 ms.** It should be woken.
- The search for twins still moves bytes in proportion to devices times gateways, and waits up to 1.5 s for a slow gateway.
