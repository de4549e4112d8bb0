# Neighbours and the office cache

[Pieces as they arrive](pieces-as-they-arrive.md) has since replaced how a block spreads.

## The problem

Each member fetched its own copy, so an office of 125 needed 125 times a file's time on its link. 32 MiB took 49 s at 1 Gbit/s.

There are two instruments.

- **The model** (`swarm/model_test.go`) runs the real `Taker`, `Giver` and `Ledger` over ideal links. It has no TCP, processor or disk, and its times are exact.
- **The bed** runs everything, over the kernel's TCP. "A 32nd" divides sizes and rates by 32. Blocks stay 4 MiB, so each hop takes 32 times its real share, and that is a harder test than the real one.

Other work held the 32-core machine at a load of 90 to 630 throughout. Each bed figure is one run. **Trust its counts, and not its times.**

## Who brings a block in

| Option | Verdict |
|---|---|
| The gateway names a seeder in each announcement | Not built. It does nothing for returning devices, and names members that do not want the file |
| Each block has an owner by hashing, which fetches for the others | Not built. It needs a connection between every pair, and makes laptops fetch what they never open |
| A member keeps the ledger | Not built. It needs an election, and a slow or lying keeper stops everyone |
| **A ledger on a gateway: the first to ask brings, and later askers rely on earlier ones** | Chosen. It costs a small call where there was a large one, and nobody can wait in a circle |

The ledger forgets in a minute or two, so old blocks are found by asking the eight nearest members. Nobody publishes what it has, since that would cost what is stored.

Poor sources cost one office 1.52 copies, probably because those who hear of blocks first bring most, and one of them lied. Now fifteen in sixteen wait 20 ms before asking: 1.09.

## Permission

The plan was a signed ticket for each pair. But the source must time it on its own clock, so it has to ask anyway. It asks its own gateway, which lends it the rest of its own lease.
That needs no signature, and an idle office sends nothing. A full 4.5 s from each answer would have made a removal take 9 s.

The gateway's first cache of askers missed removals that came as `Regrants`, which had been added meanwhile. A crash in the same merge showed it before it landed. `TestNoAccessIsKeptPastNewsOfItsChange` has each kind of news.

## Whole blocks or pieces

The model, with 125 members. One copy takes 9.1 s.

| | 1 GiB | A 32nd | A 32nd, with 5% lying, 10% leaving and 20% slow |
|---|---|---|---|
| Whole blocks (`e12453f0`), 4 takes and 3 gifts at once | 11.9 s | 38 s | Over 60 s |
| One of each | | 33 s | Over 60 s |
| The same, rarest first | | 30 s | Over 60 s |
| Pieces of 256 KiB, each with a proof | | 21.6 s | Over 60 s, and 8.8 copies |
| And uploads one block at a time; a trickling block goes through the ledger | | 19.8 s | 19.4 s |
| As it stands; the worst of four offices | 11.8 s | 17.3 s | 21.3 s, and 1.5 copies |

I had guessed that whole blocks would do. They do at 1 Gbit/s, where a hop takes 35 ms. A take now has as many pieces as its source gives in 100 ms, so fast links pay few more messages.

These made no clear difference, on 160 blocks that took 8.1 s: takes of 200 ms (8.2), twelve neighbours (8.3), six takes at once (8.2), and preferring the source that got the block last (8.1).
Four gifts at once gave 7.9, and 9.6 for 11.4 with poor sources. Two takes from one source gave 8.6, but 17.8 for 19.8 at a 32nd, so only slow sources get two.

## When to give up waiting

A timeout for each block collapsed on a thin link: every block was late, each second copy made the rest later, and the office took **125 copies.** Now a block is late only if later ones have overtaken it,
or it is the oldest, and the ledger allows one more bringer at doubling intervals: 1.08 copies.

On the bed, one second for a source's first answer was too short for 5,000 handshakes at once, and 26 members went to the servers together. It is five.

## The cache

The model, with 1 GiB and a cache at 10 Gbit/s.

| | Last member | Copies |
|---|---|---|
| The cache alone | 115 s | 1.00 |
| Both, with the cache asked like any neighbour | 115 s | 1.00 |
| The same, giving only 16 blocks at once | 23.7 s | 1.00 |
| **Both, with the cache asked only in place of the servers** | 11.6 s | 1.00 |

A cache that everyone may ask gives them all the same blocks, so they have nothing to swap. With three members in an office it wins: on the bed at a 32nd, 13.4 s, against 15.8 for neighbours, 19.4 for both and 41.1 for neither.

It does not reuse `blocks/pack`, whose fsyncs, stamps and rewriting serve durability that a cache does not need. A file for each block, under a key in memory, has no format to keep and nothing to steal. The price is a cold start.

## What only the bed showed

| Finding | Change | At a 32nd |
|---|---|---|
| The author's gifts made its upload four times slower | It stops giving once gifts fill a quarter of its upload's time | 4 s a block became 2 |
| A bringer's own takes starved its fetch from 20 ms away | It takes nothing for twice that block's time | Its fetches took up to 32 s, and then up to 7.6 |
| [Warming](slow-start.md) 125 connections put 38 MB on the link | One at a time in a site, and a rest after a late one | Not measured alone |
| Blocks went one at a time, but in the order that their goroutines ran, so the first could be fourth | They queue in the file's order | With poor sources, 9 late members for 16 |
| Slow members brought blocks in | The slower and busier a member, the later it offers | 26.8 s became 25.3, and 2.5 copies 1.9. The model's 1 GiB with poor sources went from 14.8 to 17.1 s; its seeds differ as much |
| Half as many gifts on a thin link, to spare its queue | Undone | 46 s became 65, with the load up too |

Gateways also stop spacing out large blocks for sites in folders of 32 or more. That is by reasoning, and was not measured alone.

## Left

- **The bed misses the goal of 12 s.** On a quiet 32-core machine, at `249b87c0`, 500 members took 23.3, 21.7 and 22.7 s. Each office took 38 to 47 MiB for 32, the p99 of all saves was 1.14, 1.06 and 1.12 s, and every promise was kept. [Where the time goes](office-turns.md#where-the-bed-loses-to-the-model). At a load of 630, a little earlier code took 85 s and 7 copies, and broke promise 4.
- **`offices-poor-sources.toml` breaks promise 4** for 83 members. Nothing wrong was read. Sound members took 33 s, and offices 1.8 copies. In smaller runs, the late ones that were traced were the slowed members, whose links need 10.7 s for a block. Such a member may still bring one in. Bringing pieces, and not blocks, would end that.
- **`offices-many-files.toml` breaks promise 4.** One round at `--scale 0.04` takes 65 s, where the links need 36. Without sites it had not ended after 125 s. [Turns](office-turns.md) ended its extra copies, and that entry has what is left.
- `offices-mean-1mb.toml` ran only at a tenth, with nearly idle links, and kept every promise. A first sync of 100,000 files was not run.
- At real rates, `offices-gigabit.toml` took 12.3 s for 4.5, with 1.01 copies, at a load of 200.
- **Small saves wait behind neighbours' traffic** on a full link: their p99 was 0.4 to 4 s at a 32nd, for a goal of 150 ms. Gifts are not paced below the link's rate.
- Members that return together want eight blocks of a file at a time, and not 64, so 1 GiB takes 19.6 s.
- Splices, parts and blocks of up to 256 KiB cross the link once for each member.
- On a lossy path, one block at a time may upload more slowly than four connections did. That was not measured.
- In the model of an office, slow members double the time in 4 seeds of 14. `TestSlowMembersMakeNoSoundOneLateBehindAThinLink` is marked.
