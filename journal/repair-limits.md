# What repair may take: room and bandwidth

## The problem

A minute after one zone of three or one server of four went away, repair had filled every disk that was left, and no folder could save 4 KiB. Every block still had two copies.
Repair skipped only folders that their own saves had stopped. It had no limit on bandwidth either.

## Room

A copy is *spare* if its block is safe without it, and a spare copy gets none of the reserve. A block with one copy used to get both others as urgent: now only the one that makes it safe is.
Draining and `fsck --repair` could fill disks in the same way, and follow the same rule.

| 110 s after the outage | Before | Now |
|---|---|---|
| Six servers at 70%, one zone lost | Full, and saves stopped | 81%, the edge of these small disks' reserve. Slowest of 219 saves: 0.03 s |
| Four servers at 78%, one lost | The same | The same |

A block that no server will take was put on the list of every server, which is a row for each pair. It now goes on its homes' lists and on one list for anyone. The walk of that list gives
`cluster status` its counts. A list that stays unpaid rests ten times as long as its walk took, from 30 s to ten minutes.

| Rejected | Why |
|---|---|
| Servers announce that they are in their reserve, and are skipped as full ones are | The copies that they took until then would no longer be found, and be counted as missing |
| A longer `replace_after` | It only delays the same end |
| Stopping well short of the reserve | It leaves blocks at two copies beside free room. The price of the choice is that new saves are rationed at once |

A stand-in that had handed its copies back stayed in its reserve until the next collection rewrote its packs, up to five minutes later. It now rewrites them after a lull of 3 s in the dropping
(`TestStandInsLeaveTheirReservesOnceAServerIsBack`).

## Bandwidth

The fetching server pays for a whole block before each fetch, and gets the change back. Charging afterwards would let 16 blocks through at once, which is a minute's worth at 1 MiB/s.
Second copies may run a second further ahead, which starves the rest while there are any. 64 MiB/s is a judgment, not a measurement: about half of a gigabit link.

A plain limiter in the fetch would have done harm, as reading its callers showed:

- With many holders asking one empty server, calls would outlast their 30 s. It would count as down, and stand-ins would be filled for nothing. So a fetch says how long it will wait, and the answer says how many keys were not begun.
- A limited server would count as slow. A slow server is assumed to have its copies, and its list is paid in order of hash, so a block with one copy would wait behind terabytes of third ones.
  So it is slow only for spare copies.

A server of the last release names no wait, and is served as before.

## Small blocks came at a tenth of the allowance

Four wiped servers of the reference fleet filled at 14 to 17 MB/s with nothing else to do. Paying for a whole block in advance, and 16 places, both meant that 16 small blocks shared each fsync.
The holder now tells each block's length, and 64 MiB may be on its way, a block counting as 128 KiB at least. Spare copies go in the large lane, and give way to late saves as 64 KiB at least.

`go test ./internal/blocks -bench Refill`, with syncs of 5 ms, two runs on a busy machine. The allowance is 67 MB/s, and a second of it comes at once.

| MB/s | Before | After |
|---|---|---|
| 8 KiB | 6.4, 5.8 | 94, 61 |
| 64 KiB | 47, 52 | 78, 77 |
| 1 MiB | 77, 69 | 77, 77 |

Saves beside the second run kept their median of 6 to 7 ms. Their p99 was 14, 15 and 70 ms before, and 24, 17 and 15 after. Reading many blocks in one call was not needed, and would cut the processor time.

On the reference fleet, in one run of `zone-loss.toml`, each of the four wiped servers then took in 68 to 71 MB/s once saves had ended. That is the allowance. They were not yet whole 70 s after they returned.
