# Pieces as they arrive

## The problem

`offices.toml` took 22 s for a goal of 12, and two other workloads broke promise 4. [A bringer gave nothing until it had a whole block](office-turns.md#where-the-bed-loses-to-the-model), and members' links dropped many packets.

**The roofline** at a 32nd is about 10.6 s: 9.1 for the file beside the small saves, 1.1 for its last block to come down again, and 0.4 for seven hops. Every link must be nearly full both ways, so lost time is never made up.

## The design

- The ledger lays the fit members out. A root [brings each block in parts](pacing-downloads.md), and deals pieces of 64 KiB to two binary trees. Each other member is a fork in one, and a leaf in the other.
- `blocktree.Partial` keeps only what is proven, and proves it again however it was cut.
- Trading with six neighbours repairs a stream, and carries old blocks. It goes both ways on one connection. If an eighth are unfit there are no trees, and four bring a quarter each.
- `rpc.Dialer.Queue` bounds what the kernel holds. Without it BBR kept 22 packets out on each stream, and sent a tenth of its bytes twice.
- An author queues its next block behind the last: one every 1.12 s, for 1.25.

## Options

The model has one office of 125 at a 32nd, with queues and no TCP. The bed has two offices of 50, or of 24 in the last row, in single runs on a shared machine at a load of 50 to 340.

| | Model, s | Bed, s |
|---|---|---|
| Trading alone, with four bringers and four takes at once | 14.5 | 19.0 |
| And a bringer that does not give way to its own trade | | 16.3 |
| One take from each source | 13.6 | |
| Six takes, and no bound on gifts | 12.4; 8% of packets overflow | 21.6 |
| Twelve takes | 15.3 | |
| [Trees whose pieces are asked for](pulled-trees.patch) | 13.4 to 14.6, and 12.7 at best with fixed roots | |
| [Trees that push, with a root each](two-roots.patch) | 13.6 | 17.7, 16.2 |
| One root | 10.3 | 17.2 to 22.3 |
| **And short queues, and the final pacer** | 10.3 | 12.8 to 13.4 |

I had guessed that trading would reach 90% of a link. It reaches 70 to 75: questions wait in the same queues as pieces, and a buffer holds three pieces. Two roots drift apart, and neither can pass on more than half of the link.
A chain was not built, since each slow member hides those after it.

These broke streams, and were changed: an author that offered whole blocks lured its neighbours off the trees; a feeder was given up after one look, and not two; slow members claimed shares and held every turn.
Stopping one member from claiming many shares, and takes of 16 ms, gained nothing. News every 30 ms for 50 took returning members from 3.9 to 3.0 s for 128 MiB.

## Its first form, on a quiet 32-core machine

**These are single runs, of an earlier state.** The figures before are from [earlier entries](office-turns.md).

| | Before | After |
|---|---|---|
| `offices.toml`, with four neighbours, 88 KiB held and 10 ms of slack | 22 s | 14.3 s, 1.2 copies, small saves' p99 294 ms |
| With six, 72 KiB and 15 ms | | 19.5 s, up to 1.7 copies, 604 ms. The trees broke |
| `offices-poor-sources.toml`, sound members | 33 s, on a shared machine | 18.5 s, 1.8 copies; a promise broken |
| One round of `offices-many-files.toml` | Not run whole | 88 s, short of processors; a promise broken |
| `offices-gigabit.toml` | 7.6 s | 9.1 s, and 8.3 with 40 ms of slack |
| Two offices of 24: neighbours, and both | | 12.5 to 16.6 s at 15 ms or more, and 12.7 s |

Then came: all of up to 16 large downloads begin; a first block has a slow member's whole link; nothing more is queued for a peer that is behind; a busy member calls no block late; a cache is not left for being slow;
and wants are reviewed once a tick. The code has six neighbours, 88 KiB and 20 ms. **It has run only at a small size,** once each on the shared machine, and kept every promise:

| Two offices of 24 or 30 | Last member |
|---|---|
| Neighbours | 12.8 s, 1.1 copies |
| A cache alone, whose link needs 21 s | 22.6 s, 1.1 copies |
| Poor sources, with four neighbours | 15.9 s for sound ones, 1.3 copies. 59 late deliveries were excused |
| Four files, whose links need 36 s | 58 s, 1.1 copies |

The model gave 9.1 s for 1 GiB at real rates.

## Against whole blocks

That work was left out of a release, and ported later. The patches above apply to `01c00e55`. In the port, [the pacer](pacing-downloads.md) serves only sites.

Single runs of both builds at once, on a shared machine at a load of 30 to 60. Small saves are few at these sizes, so their slowest is given. Every promise was kept in all.

| | Last member, s: whole blocks | Pieces | Slowest small save, ms: whole blocks | Pieces |
|---|---|---|---|---|
| `offices.toml`, 80 devices | 20.8 | 15.6 | 464 | 252 |
| 200 ms away | 24.5 | 25.8 | 1,206 | 540 |
| A cache and no neighbours | 16.7 | 17.2 | 532 | 175 |
| That cache is killed for 2 s | 81.0 | 56.3 | 2,331 | 731 |
| Neither, with 20 devices | 46.8 | 46.2 | 502 | 269 |
| `offices-poor-sources.toml`, 80 devices: the last sound member | 31.7 | 16.9 | 2,290 | 999 |
| One round of `offices-many-files.toml`, 40 devices | 59.8 | 47.6 | 12,243 | 11,085 |
| `offices-gigabit.toml` | 8.8 | 9.2 | 3,417 | 3,531 |
| `offices-mean-1mb.toml`, 150 devices | 7.2 | 6.7 | 1,027 | 706 |

With all 500 members, on an idle machine, in three alternating runs, `01c00e55` took 27.3, 18.8 and 16.4 s, and whole blocks 21.8, 20.7 and 20.7. The first pair's host was short of processors.
So **pieces are quicker, but suffer more from starved members,** and the simulator needs twice the memory for them.
The port ran `offices-poor-sources.toml` whole once, at a load of about 110. It kept every promise, with 103 deliveries to slowed members excused. Sound members took 35 s, offices 2 copies, and small saves' p99 was 2.1 s.
Whole blocks had taken 39 s for the last member of all, where this took 42, with 1.4 copies and a p99 of 2.3 s, at a lower load. `01c00e55` broke promise 4 there for five members, by up to 0.6 s, with light devices that could not yet open a file by parts.

The port itself, against the commit before it: `offices.toml` whole, on an idle 32-core AMD EPYC virtual machine, in three alternating runs. Every promise was kept.

| | Whole blocks | Pieces |
|---|---|---|
| Last member, s | 22.8, 21.2, 21.1 | 21.6, 18.4, 15.4 |
| Small saves' p99, ms | 907, 964, 1,122 | 468, 444, 355 |
| Most into one office, MB, for 34 | 42, 41, 42 | 53, 43, 43 |

**Starved, it is worse.** On the shared machine, with 15% of the bed's packets late, it took 49 s and three copies, and the p99 was 3.4 s. Whole blocks had taken 28 s at a somewhat lower load. The two were not run side by side at that size.

### A cache that restarts

A block that had lost its cache never asked it again, so each member brought in a copy, two at a time: five copies for twenty members, and more for more.

| One office of 20 | Last member, s | Copies |
|---|---|---|
| Asking again once the cache's connection has been shunned for 2 s | 44.7 | 5.0 |
| **Asking again each second, while the block waits for a turn at the link** | 23.8 | 2.5 |

The first gained nothing, since a cache that has just started declines until it has reached a gateway. Waiting for the cache would save the copies that are begun meanwhile, but would hold up a site whose cache has died.

### Earlier releases

The calls have new numbers, so a device of an earlier release finds no sources, and fetches from the servers. Keeping both ways of sharing would have kept two ledgers, and two lists of each site's members.

### The model's network

The port had [eased it](changed-tests-checked.md#weaker). It is as it was again: 2 ms between members, 12 to the servers, and 118 MB/s for a gigabit. The model's figures above are from the easier one.
The limit for "a 32nd" went from 2.6 to 2.7 s with that rate. Whole blocks had 6.

Three cases then missed the limits that whole blocks met. [The cause of two was found later](offices-and-floods.md#one-source-gave-five-copies), and was not the guess here. All three fall back on trading, where questions and news probably take much of the time. Means of six seeds, in seconds, with the test's own seed in brackets:

| A take lasts, ms; takes at once; gifts at once; news every, ms | All return, for 4 | Slow, for 5 | Liars, for 3 | Packets that overflow at a 32nd with poor sources |
|---|---|---|---|---|
| **10; 4; 3; 30** | 5.3 (5.3) | 5.6 (5.4) | 2.3 (3.5) | 1.2% |
| 16; 4; 3; 30 | 5.1 (4.8) | 5.3 (5.0) | 2.2 (3.4) | 1.2% |
| 20; 4; 3; 30 | 5.2 (5.4) | 5.2 (4.6) | 2.2 (3.3) | 1.2% |
| 16; 4; 4; 30 | 4.1 (3.1) | 4.8 (4.6) | 2.2 (3.8) | 2.2% |
| 10; 6; 4; 30 | 4.3 (4.6) | 5.0 (5.0) | 2.2 (3.6) | 2.8% |
| 10; 4; 3; 15 | 5.2 (5.3) | 5.5 (5.4) | 2.3 (3.6) | 1.2% |
| 16; 4; 3; 15 | 4.9 (4.5) | 5.2 (5.0) | 2.2 (3.4) | 1.2% |

A fourth gift would pass two of them on the test's seed. It was not taken: five seeds of six still miss for returning members, and it doubles the overflow that small saves suffer. Seeds differ more than settings do: "all three" misses on four of six, and not on the test's.

## Left

- **The goals are missed:** 12 s, and 250 ms for small saves. The bed needs 7 to 10 cores for 500 members' packets and ciphers.
- The slowest small saves beside several files, and at a gigabit, are probably those of a large file's author, which must follow it in their folder.
- A small save enters once for each member, so one in a folder of 500 overflows the link.
- Several authors are unfit at once, and the trees have no room for those who only take.
- A gateway passes nothing on before it has a whole block. Where one takes over 2.5 s, streams give way to trading.
- Queues are kept short only on Linux. An upload that competes with greedy traffic may get less than its share.
- A first sync of 100,000 files was not run.
