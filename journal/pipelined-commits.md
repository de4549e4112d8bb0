# Several commits out

## The problem

A folder had one commit out, of at most 2 MiB, so a device carried 41 of the peak's saves for each commit's time and [fell behind for good](busy-device.md) above that.
Below it, every save still waited for the commit before it. Under promise 7 a save over 1 MiB also held all later ones for its upload, and those uploads ran one at a time.

## Method

The machine's 32 cores were at a load of 25 to 250, so times on [the bed](bed.md) are single runs that mostly show the load. To compare small changes I wrote a *model*:
`syncer/busy_test.go` runs the real outbox, sender and order of commits on a false clock. Its link is 1 Gbit/s and already open, a store takes 2 ms plus 2 ns a byte,
and a proposal 3 ms. It makes the peak's sizes, all as new files, for 30 s, and times saves of up to 1 MiB until their answer. It repeats to the millisecond, and is also the test in CI.

## Who keeps the order

| Option | Verdict |
|---|---|
| Larger commits | [Tried before](busy-device.md#what-larger-commits-would-break): it moves the queue to the receiver |
| Each commit names the last op before it, and the shard refuses one whose predecessor it does not know | The plan. Not built, for the three reasons below |
| **Commits share a random series and are numbered. The gateway proposes each with the one before it, or after seeing that one taken** | Chosen |

1. "The shard knows that op" does not mean that it knows all before it. A stale index can queue an op that was given up, ahead of one that was committed. A commit behind both would then pass the first.
2. Calls to a shard have no order. One overtaking is answered "too early", and so is all behind it. If commits come faster than the shard answers, that never ends without more rules.
3. It needs a new format of commands, and so a second way of working until every replica has it.

The gateway needs none of that. It acts only on what it has itself seen, and a series' id is never used again, so no old state can be mistaken for an answer. In any doubt the
device sends again from its oldest unanswered op, which op ids make harmless. Shards and stored data are unchanged, so replicas cannot diverge.

The price is that a commit may wait for one proposal. On the bed, with three devices at 1,000 saves a second in all, a proposal took 4.4 ms, and a commit behind another 7.8 ms from stored to answered.
In return, all that were stored meanwhile go as one: 12,043 commits made 3,682 proposals.

Replies count in order on the device, and none behind a failure. So a core sees the states that it always saw, and nothing in `files` changed for this.

## What it gained

| | One commit out | Several |
|---|---|---|
| Model, 440/s at 200 ms: mean backlog in each 10 s | 1,325; 3,918; 6,651 | 95; 98; 97 |
| Model, 1,000/s at 20 ms: p50, p99 | 3.2 s, 6.9 s | 27 ms, 137 ms |
| Bed, `busy-device.toml` for 15 s, light: carried a second; uncommitted at 5, 10, 15 s | 232; 1,314, 2,244, 3,196 | 427; 407, 321, 309 |
| The same for 30 s, full: carried; uncommitted at the end. The first is [from before](busy-device.md) | 311; 2,907 | 425; 113 |
| Bed, one light device, 1,000/s of the peak's mix at 20 ms: carried; p50, p99 | 691; 3.8 s, 6.5 s | 993; 48 ms, 142 ms |
| Bed, 26 MB at once over 10 Mbit/s: slowest save; bytes sent | 22.5 s; 31.8 MB | 20.1 s; 29.3 MB |

The 15 s row is the change alone. The later ones include shorter waits after deletions, and new delivery. Ten more runs of the one device, with or without renames, had a p99 of 129 to 765 ms, at loads of 26 to 117.

## How much is out

Each row changes one thing in the model.

| p50, p99 in ms | 1,000/s at 20 ms | 440/s at 200 ms |
|---|---|---|
| **2 MiB more than was lately answered together, up to 8; 64 commits; cut at 256 KiB** | 27, 137 | 208, 455 |
| 2 MiB, growing anew in each series | 27, 148 | 208, 540 |
| Always 8 MiB | 27, 134 | 208, 447 |
| Always 2 MiB | Not run | Falls behind |
| 16 commits | 30, 133 | 322, 527 |
| 8 commits | Not run | Falls behind |
| Cut at 2 MiB | 27, 147 | 208, 464 |

Always 8 MiB is simplest, but is 7 s of queue on the main connection of a 10 Mbit/s link. For the same reason a folder whose commit took over a second goes back to one commit out.
A commit is cut short only between two saves of content, or a deletion and the new file of that name would arrive apart.

**The rest after a commit is gone, and a busy device costs the servers more.** Two full devices creating 1,000 small files a second took 2.8 to 3.0 ms of servers' time for each, where it was 1.1 to 1.2.
That is what a quiet device's save costs. The reference fleet had 407,000 commits for 484,000 ops, so at peak it can add a fifth at most. A least gap of 2 ms between small commits cut
their number by a tenth to a half, but the servers' time moved by little more than the noise (2.6 and 2.5 against 3.0 and 2.8 ms here; 2.9 and 2.1 against 2.6 and 2.6 with the peak's mix). It was not kept.

## What went wrong

- **Later commits took the room that the first one needed.** A commit keeps its place in the window of deliveries until it is answered. Small ones got there before a large one ahead of them,
  filled their folder's share, and waited for it until their places expired. I had taken the half-second stalls for the machine's load. Places are now taken in order. With three devices the waits
  for the window fell from 391 of 17 ms to 102 of 9, in one run each.
- **The gateway's `shard` step hid that.** It included the wait for earlier commits, and read 182 ms on the fleet while metadata took 26. That wait is now in `behind_earlier`.
- **The brake's turn between two homes never ended** while one folder always had a commit out, so another folder's commits would each wait their whole second. Found by reading. A turn now closes once it is wanted.
  Commits of under four doubtful ops take no turn, and carry a count of other folders that is one round trip old. So across homes the brake can let through that round trip's saves more. Each folder's own count is exact.
- A patch whose base was in the same commit, or in one still being stored, was "missing". It now waits for its base. A commit that really lacks a block keeps its other blocks, and so do those behind it.

## Large saves

| Model | p99 at 1,000/s, 20 ms | p99 at 440/s, 200 ms | Round trips for 40 files of 2 MiB, at 200 ms |
|---|---|---|---|
| Each in its turn, after asking | 169 | 922 | 86 |
| Up to eight ahead of their turn | 159 | 659 | 14 |
| Unasked | 141 | 519 | 45 |
| **Both** | 137 | 455 | 9 |
| No saves of 8 MiB at all | 39 | 237 | |
| Both, at 4 Gbit/s | 58 | 371 | 7 |

Unasked means at most two blocks of a file, at the first try, when no file here has them. Guessing from the last answer would have sent every first copy of a file again.
A file brought back from outside the folder can still cost 8 MiB that the servers had. A real device also used to ask a second time about blocks that it had put while they were written.

Both are off under a quota, which the answer to each commit tells. Eight uploads could otherwise each take part of the last room, and none fit for an hour.

**The goal of 100 ms at 1,000 saves a second is missed at 1 Gbit/s.** An 8 MiB save comes every 2 s and needs the link for 67 ms, so it holds 3% of saves or more, and no order of sending gets their p99 much under 90.
The rest is the put's own round trip and store. Sending the commit behind the put, and having the gateway wait for the blocks, would save about 20 ms, by estimate. An op would then be uploading and sent at once,
which every core's handling of damage would have to allow for. It is the next thing to try, with opening the bulk connections early: cold, they cost two round trips.

## Blocks in flight

The window of 8 to 24 blocks for a file, which opened while puts were quick, is now 16. Putting 512 MiB on the bed at 20 ms took 3.5, 1.8 and 2.6 s with 8; 2.3, 2.1 and 3.2 s with 16; and 1.9, 1.8 and 3.7 s with 24.
That shows only that the load mattered more. [On a quiet machine](network-speed.md) 20 gained a tenth over 8.

## Processor time

One light device at 1,000 saves a second, by `perf`. Compression is 42% of its process, making the content 21%, writing to the socket 9%, and the outbox under 3%. At the gateway, decoding and hashing are 13%,
and keeping the order 6%. So timers, clones and goroutines were not worth changing. A real device's second hash is 0.2 ns a byte, and is what keeps a rotten block at home.

| 1 MiB of the workload's text | ms | Size |
|---|---|---|
| **zstd, fastest** | 6.1 | 0.335 |
| The same as four frames at once | 3.5 | 0.340 |
| S2 | 3.0 | 0.453 |
| Huffman codes alone | 1.4 | 0.563 |

Each byte is then sent to ten members, so the smallest stays. Four frames cut 4 MiB from 33 to 12 ms on idle cores, but decoding then takes half as long again, on servers and at every member. Noise and data under 1 KiB were already skipped.

## Faults

The core's rig and the campaign now put commits through the gateway's real code for order, with those behind another delayed, lost or left unanswered at random.

| Run | Commits behind another | Broken promises |
|---|---|---|
| The campaign from seed 910000: 12,065 faults | About a tenth | None |
| From seed 930000, with replies delayed by up to 600 ms: 6,073 faults | 590 of 5,227 | None |
| Two fleets of six devices at 400 saves a second and 40 ms, with servers of each role killed, paused or cut off, collection, power cuts and a stale index | Over nine tenths of 24,000 | None |

The campaign's applications mostly wait for each save, so the fleets are the better evidence. `TestARollingUpgradeFailsNoSave` passed from `aaee897`, in both orders.
