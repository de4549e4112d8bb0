# One credit, and no commit that waits for another gateway

## The problem

A commit held room on its own gateway while it waited for room on every other that had members, under timers of 100 ms, 1 s, 3 s and 20 s.
On the reference fleet that was a commit's longest wait: a mean of 57 to 170 ms at the peak, and 0.4 to 4 s while a lost zone's members were scattered. After 20 s, stored content was refused.
On the device, five rules said when content waits. Each had been added for one way of not having been told.

**Part of that wait is right.** If the other gateway is past its capacity, promise 4 needs the folder held back. Only moving the folder helps there.
What a design can remove is the wait for a gateway that is merely slow, or stalls.

## Between gateways

The options were first tried in a model: eight gateways, 400 folders on two each, and a capacity of 800 commits a second. *One way* has authors and members on different gateways, so only the relay holds them back. One seed.
[credit-model.patch](credit-model.patch) has it, and applies to `07e4f053`.

| | One gateway 300 ms slow: p99 to a member, ms | Tenfold, one way: p99 from the acknowledgment | Tenfold, full links between gateways: commits/s | Eight flooded folders: the others' p99; one way |
|---|---|---|---|---|
| Wait for room | 657 | 240 | 796 | 237; 235 |
| Never wait | 354 | **8,797** | **Unbounded** | **2,326; 7,516** |
| Never wait, but pause a folder whose relay waits | 354 | **7,082** | **Unbounded** | 622; **3,343** |
| Wait unless the peer has been prompt | 354 | 181 | 675 | 447; 224 |
| An allowance for each peer, taken at the turn | 384 | 343 | **409** | 347; 847 |
| That, shared among folders | 355 | 251 | **409** | 294; 454 |
| That, and the peer expects the content | 355 | 251 | 805 | 323; 447 |

- **A debt for each folder bounds nothing.** Each of 400 folders gets one commit ahead.
- **Without the wait, content loses the race** on a full link, is read again over that link, and halves it.

The last was built, with four changes. The next figures are of `admission/fleet_test.go`, whose steps take no time, so they compare only with each other.

| Planned | Built | Why |
|---|---|---|
| Delay steers the allowance | It is 2 MiB and half a second's answers, and nothing steers it | With and without: 186 and 198 ms one way; 196 and 202 for the others beside a flood; 806 commits a second in both. So there is one loop fewer |
| A folder that owes nothing has more room while few wait | A folder counts for a quarter at most, and *quiet* ones have 4 MiB more | On the fleet a hot folder's relay waits a second or more. Two such would shut out every folder of that pair of gateways. The others' p99 beside a flood is 193 to 202 |
| The relay is one call | It is two if the peer has no room | One call cannot tell a long line from a crippled path. The first must hold the folder back, and the second must not |
| The shard's event says that a commit was relayed | A commit that is proposed before its relay has arrived says so, on the peer's own connection | It changes no shard, and costs nothing when the relay is first. Fetches then wait for up to 2 s |

With one gateway 300 ms slow, the model's p99 to the acknowledgment is its one round trip. Full links between gateways now cost more: 1.4 s from the acknowledgment, since every quiet folder may be a commit ahead.
Members are told by each answer, and not by `Interest`. Until the first, a peer is taken to have as many as this gateway. Small blocks that are put are relayed only if nothing is queued.

## From devices

| Option | Verdict |
|---|---|
| Offer all over 64 KiB, always | One rule, but a round trip more for a seventh of saves, which hold the p99 |
| A standing credit in bytes, renewed by replies | A lone save is 1 MiB, and most devices save once in many seconds. So it bounds no burst, and [taking it back queues behind the burst](admission.md#options) |
| 64 KiB always, and 4 MiB with each beat, good for two | The plan. But a beat comes only every 5 s where there is a witness, so the lapse would take 10 s. The device already bounds its bytes. And small commits that wait with their content are refused after 20 s |
| **The gateway's last word** | Chosen. It has no timer and no count |

Each beat says whether the gateway has credit to give, in a field of its header that was unused. A reply, a turn or an update says so of one folder. Without credit, and for any retry, content is offered first.
A turn can carry a refusal, so puts are offered too. They take no room in the line. What comes on stale credit is still left unread, once 16 commits wait with their content.

| Change | Alone |
|---|---|
| Offers have ids, so a series has several out | [A backlog drains 19 times as fast](backlogs.md#what-each-change-gained) while there is no credit |
| Beats end the credit | Through 20 s without a lease, 2.6 MB of saves had been sent once for nothing. Now none is |

**A series goes one way at a time.** Offers join the line as they come, but a commit with content joins only after the one before it. Later offers would take the room that it needs.
So a series drains before it begins to offer. Letting a commit take any of its folder's places would avoid that pause, but their sizes differ, and a small one could not be trusted.

A gateway of the seventh release has no word in its beats, and gets no offers. A device of that release still hears `busy`, and has one offer out.

## A slow member

A device's bytes counted against the window until it answered, or for 4 s, and only the answer could show that it was slow by itself. Twelve frozen members of thirty held their folder for **3.1 s**.
The same rule is now applied when the answer becomes overdue, after half a second: **6 ms**. Six of sixteen, and members on thin links, had cost nothing before either.

## A starved gateway

[The probe of the run queue](admitting-by-queues.md#a-shards-limit-took-slowness-for-a-queue) missed its queue. We expected that in the checking of content. It is in the pool of writers, which all connections share:
storing took 210 to 420 ms while block servers were idle. The pool now tells its backlog, in time at its latest pace.

These are trials of what that should steer, with `tenfold-few-folders.toml` and a burst of 2 s, eight runs at a time on a quiet machine. Each had three.
In those marked †, the planner moved 70 or more devices, mostly by resting one of the two gateways, which halves the rate. That hides more than any trial shows.

| Quiet folders' p50/p99, ms | |
|---|---|
| Before all of this | 571/3,557 †; 428/4,840 †; 351/2,591 |
| With credit and allowances | Did not end in 75 s, twice; 609/1,943 |
| The backlog counts against shards' limits | Did not end; 623/6,734 †; 391/4,189 † |
| The window of stores has a floor of 1 MiB, for 4 | Did not end; 415/2,979; 364/1,897 |
| It cuts the window of deliveries, and each commit steers that | 726/8,691 †; 288/5,058 †; 195/1,385 |
| That, with a third of the least size | 257/2,928 †; 169/1,658; 208/3,593 † |
| Each echo counts as that late | 203/2,276 †; 193/2,396; 340/4,468 † |
| That, with a third of the least size | 159/1,524; 165/2,157; 344/6,285 † |
| The first, second and fourth together, harder | 196/3,928 †; 144/1,235; 193/2,817 † |

**The cut, with echoes, was chosen.** In the model, steering by commits left the others' p99 at 448 ms, against 458 without: prompt echoes gave back what commits took. With echoes it is 113.
Only the window's own part of the backlog counts, or large files would shrink the room for small saves. The least size and the floor stay, since slow devices and slow disks need them.

## Tenfold, before and after

`tenfold-*.toml` **with the burst cut from 60 s to 2** (3 for shards), since a whole one stores 40 GB and drains for ten minutes. So these say nothing of a long overload.
Both builds have the planner of shares. They ran in turn, three times each, five or six workloads at a time on 32 cores that did nothing else. The host took much of the first old round.
The rate is while over 500 saves wait. † marks runs in which over 100 devices moved. **None was late in any run that ended.**

| Limit | | Before | After |
|---|---|---|---|
| Gateways, with five folders flooded | Quiet folders' p50/p99, ms | Did not end in 62 s; 438/1,519; 215/2,965 † | **205/1,786; 160/1,791 †; 174/1,845** |
| | The same, without the writers' backlog | | Did not end; 674/4,497 †; 415/2,479 |
| | Saves a second (least over 5 s) | 475 (340); 367 (148) | 501 (324); 430 (277); 504 (297) |
| Gateways | Saves a second (least) | Did not end; 254 (139) †; 223 (159) † | 269 (132) †; 246 (126) †; 354 (238) |
| Shards | Saves a second | 551; 1,378; 1,334 | 1,441; 1,445; 1,430 |
| | p99 from the acknowledgment, ms | 476; 176; 111 | 100; 183; 123 |
| Links | Saves a second | 528; 569; 586 | 597; 570; 571 |
| Devices | Saves a second (least) | 171; 398 (219); 395 (271) | 398 (229); 428 (240); 444 (216) |
| `hot-folder.toml` for 6 s | p99, ms | 3,074; 1,380; 1,449 | 1,203; 1,099; 1,213 † |
| | The same, without the writers' backlog | | 1,184; 1,106; 1,093 |

With zones 50 ms apart and a pause of 20 s, the busiest folder's median save took 16.7, 12.3 and 12.7 s before, and 10.1, 9.3 and 9.0 after.

## Missed

- **Quiet folders' p99 is 1.8 s, against a goal of 1 s.** Storing still takes 130 to 185 ms there, behind the flood's content on the same connections. Smaller floors reached 1.2 s once. Where the whole fleet bursts, no folder is quiet, and the p99 is 5 to 17 s.
- **90% of capacity throughout is not shown.** The slowest 5 s carry half to two thirds of the mean where processors are the limit. Some of that is fairness, which leaves the costly folders for last, and we did not separate it.
  With both gateways full the planner still moves devices between them, and those runs carry a quarter less.
- **`tenfold-shards` was never seen to regress steadily.** Its p99 from the acknowledgment is 100 to 183 ms now, but the build before had that too in quiet runs.
- Three of the 29 earlier trials with credit had one late delivery each, against none of 8 before. They were not traced. Members' own queued changes are [the usual cause](admission.md#each-part).
- The writers' backlog has not run on separate machines.

## Mechanisms

| | Before | After |
|---|---|---|
| Between gateways | 9: the wait for all; the pause of a folder; the shared hold; the last gateway's longer one; reservations by op; the window of relays; the refusal after storing; the second call; passing over | 5: the allowance; a fixed hold at the peer; the word that content is coming; the second call; passing over |
| From devices | 9: `busy`, for 10 s; the crowd; the young connection; the empty put; one commit out while busy; a connection's word that it keeps order; the cap on a proposal; the retry; sixteen unoffered | 5: credit; one way at a time; only full commits follow; the retry; sixteen unoffered |
| Added elsewhere | | 2: overdue answers; the writers' backlog |

That is 18 and 12, by our own count. The code did not shrink: about 850 lines came, and 430 went.
