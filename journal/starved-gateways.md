# Why a slow zone kept its devices

**Problem.** In `zone-loss.toml`, [533 deliveries](returning-devices.md#who-was-late) were unheard of for 10 s when a zone slowed to a fifth. On other machines the same rules gave under 30, so the cause came and went.

## What the gateways were doing

The earlier runs had kept goroutine profiles, in which nobody had counted who waited for a mutex. Five seconds after its zone slowed, one gateway of 10,000 connections had:

| Goroutines | Waited for | Whose holder |
|---|---|---|
| 3,459 that dropped a subscription, and the shards' news behind them | A shard's lock | Waited for the relay's `RWMutex`. Each of its writers waits until its readers have been scheduled, and 23 peers wrote to it every 20 ms |
| 5,185 that closed a connection, and the one that sends devices away | The roster's lock | Was copying 10,000 sessions, for the 28th silence that it had to tell of. We infer that it was preempted, and queued with the lock |

So the crowd that left held up the news of those who stayed, and the word that they should go.

The third cause showed only in a run with the first mended. **No gateway planned for 36 s,** so a slow zone kept its whole share. The old build then did the same for 23 s.
Each gateway chooses the planner by its own view of everyone's share. A slow one hears all its own reports and cuts its share. The others hear it fall silent, and restore that whole. We infer that it then waited for the next gateway's table, and the next for its: a test with such views finds no planner.

## Each change

[The reference fleet](the-last-runs.md#the-reference-fleet), on one set of machines, in this order. It played `zone-loss.toml` with 400 full devices and 5 files a folder, for 92 s, with each zone slowed for 15 s, 32 s apart. **No build had three runs.**

| Build | Half; 99%, s | Commits a second in the three faults | Late: unheard of; unreadable | % stolen of gateways, median (most) |
|---|---|---|---|---|
| Old, `adc948d8` | 0.32; 46 | 7,542; 6,480; 5,574 | 1,097; 170 | 4 (41) |
| The relay's locks apart, and no share gained by silence | 0.21; 20 | 7,399; 7,389; 6,260 | 145; 153 | 5 (29) |
| Those, and sending devices away at 0.5 s | 0.30; 20 | 7,299; 6,809; 6,982 | 204; 21 | 5 (26) |
| The relay's locks alone. Nobody planned | 0.27; 32 | 7,351; 6,475; 5,923 | 2,027; 3,101 | 5 (46) |
| Old. Nobody planned | 0.57; 51 | 7,610; 6,367; 5,438 | 4,149; 1,239 | 6 (27) |
| The relay's locks, and one planner | 0.17; 17 | 7,933; 7,044; 5,794 | 566; 816 | 6 (27) |
| The same, with goroutines dumped on three gateways | 0.32; 41 | 7,658; 6,399; 5,673 | 76; 2,416 | 6 (27) |

Runs of one build differ by more than builds do, so **the table ranks no change by itself.** The dumps show the mechanism: at most 118 waited to drop a subscription, and up to 6,096 still waited for the roster.
That was mended next, and measured only together with [the deeper fetches](the-last-runs.md#faults) of the same build: none unheard of, in one whole `zone-loss.toml`.

| Kept | Rule |
|---|---|
| The relay has three plain locks | A shard's lock waits for nothing that a commit or a peer holds |
| The roster's sessions are in a `sync.Map` too | Going through them takes no lock |
| A gateway reports how fit it thinks itself to plan | Nobody thinks more of it than that. So each defers to one that thinks more of itself, and the chain ends |

| Rejected | Why |
|---|---|
| No share gained by silence: `min(g.share, g.comeback)` in `judge` | It had the two best runs, perhaps since it makes views agree. But a gateway that was cut off then serves again after over 6 s, which a test forbids |
| Sending devices away at 0.5 s, and not 2 | No clear gain, and 15 times as many were told to go |
| Counting an unanswered poll as lag | A pause of 1.5 s would move every busy folder. At 2.5 s it is no sooner than failing |
| A witness that tells of a late gateway | Devices whose connections are all in that zone would not hear it |

**Wrong guess.** We began by tracing how slowly a share falls when reports are late. The metrics showed it under half within 5 s.

Two gateways can still plan at once, and did for 20 s. Folders may then be split, which costs relays.

## Two things that were not changed

**A folder takes 2 to 5 s to leave a starved gateway:** two reports, a round of planning, the table's way to each gateway, and a handshake. Each step guards against one bad moment. In [the last peaks](the-last-runs.md#the-peak-for-120-s) the slowest 1% waited mostly on machines of devices.

**Starved devices that do not say so.** Of one earlier peak's 394, 334 were on one machine and 60 on another. Those that we traced were acknowledged within eight seconds, and most were 10 to 14 s late. A device that has heard nothing has only its run queue to go by, and these waits seem to have been in its machine's tunnel. For 116 of them the host had not taken 30% either, so no status would have excused them.

## The two that were seen once

| Finding | What was done |
|---|---|
| A replacement failed with "no such file" as all gateways restarted | Its history was not kept. We guessed that a name is absent for a moment when two devices have created it. Nine full devices made 1,397 conflict copies through eight restarts, half of them while each new name was looked up every 4 ms. No name was absent, and no save failed. **Not traced** |
| A revision showed after a later one | It was on a light device, whose showing is the simulator's own code, in the run that had [one more](returning-devices.md#faults) of a renamed file. That one was mended, and no light device has done it since |
