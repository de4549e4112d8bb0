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

## On a quiet 32-core machine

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

## Left

- Every goal is missed on the bed. With 500 members it needs 360 core-seconds for the file, so processors bound it too.
- Small saves' p99 is 0.3 to 0.6 s. With offices of 50 it was 535 ms with no large file at all: a save enters once for each member, which overflows the link.
- Several authors are unfit at once, and the trees have no room for those who only take.
- A gateway passes nothing on before it has a whole block. Where one takes over 2.5 s, streams give way to trading.
- Queues are kept short only on Linux. An upload that competes with greedy traffic may get less than its share.
- `offices-mean-1mb.toml` ran once, with 100 devices, 20 saves a second and links under a tenth full. It kept every promise, but the p99 was 1.6 s for 4 to 64 KiB, and 3.9 s for 1 to 16 MiB. It was not compared with the old code.
- A first sync of 100,000 files was not run.

## Single runs of two offices

These are single runs with two offices of 24 or 30, on a busy machine. One copy takes 9.1 s. [The journal](pieces-as-they-arrive.md) has larger runs of earlier code.

| Sources | Last member whose own link is sound | Copies over a link |
|---|---|---|
| Neighbours | 12.8 s | 1.1 |
| A cache with ten times their rate | 22.6 s | 1.1 |
| Neighbours, of which 5% lie, 10% vanish and 20% are slow | 15.9 s | 1.3 |
| Neighbours, and four files at once | 58 s | 1.1 |

## Failing sources, as built

| Risk | Answer |
|---|---|
| It is slow or gone | A late piece is asked of another source, and a late block is brought in again. A program's read goes to the servers once nothing has come for 2 s. A source that falls silent costs up to 5 s once, and then has 250 ms to answer again. The console and `site list --json` count such sources |
