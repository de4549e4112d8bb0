# Turns at an office's link

## The problem

One round of `offices-many-files.toml --scale 0.04` took 82 to 90 s, where the links need 36. A trace of every fetch showed a loop. About twenty blocks shared an office's link, so each took 20 to 50 s.
Those who waited took them for lost, and fetched them again. Also, an author that had once declined a block was never asked for it again.

Each figure is one run, on a shared machine at a load of 160 to 280. "One round" is that workload with only its first event. **All three rounds were not run.**

## Options

| One round | Last member | Most copies | Members late | Slowest small save |
|---|---|---|---|---|
| Before | 82 s | 2.2 | 7 | 1.2 s |
| The ledger gives turns: two, plus those that came in 500 ms | 83 s | 1.16 | 2 | 2.3 s |
| **Two, or as many as came in a second. A file's first block leads among neighbours too, and an author is asked again** | 65 s | 1.16 | 2 | 1.1 s |
| And fixed TCP windows, which the kernel often lifted | 65 s | 1.28 | 0 | 1.3 s |
| Instead, neighbours' windows sized by their pace | 65 s | 1.20 | 1 | 0.9 s |
| And the servers' windows too | 66 s | 1.30 | 2 | 2.4 s |

Turns alone end the copies, and gain no time. The three changes of the chosen row were not measured apart. A site now has one ledger, and not one for each folder, since its folders share the link.
Blocks of up to 1 MiB take no turn. Nor do a cache's, or those of a folder's only member in the site.

| Elsewhere | Before | Turns | And windows |
|---|---|---|---|
| `offices.toml --scale 0.2`: the last member | 18.9 s | 18.6 s | 19.1 s |
| Its slowest small save | 1,033 ms | 378 ms | 363 ms |
| Its packets dropped at offices' links | 3,245 | 1,029 | 1,133 |
| `offices-gigabit.toml` | 9.7 s | 11.4 s | 40 s, and 4.4 copies |
| The model's 1 GiB | 11.8 s | 11.9 s | |

The old code has also taken 12.3 s at a gigabit, so only a quiet machine can tell whether turns cost anything there. They would if a block takes about a second on an idle link, since two never become three then.

On a quiet machine, three runs each in turn, they cost nothing that shows:

| | Before | With turns |
|---|---|---|
| `offices-gigabit.toml`, last member, s | 9.0, 7.6, 7.9 | 7.6, 8.2, 7.5 |
| `offices.toml`, last member, s | 22.4, 21.4, 20.3 | 21.7, 22.5, 22.1 |
| Its saves' p99, ms | 1,201, 1,065, 926 | 788, 785, 889 |

I had guessed that bounding each connection's window would empty the queues. It halved devices' drops in the small offices, and gained no time. At a gigabit one office's neighbours all failed, probably because a window was less than that bed's
packets of 60,000 bytes. [office-windows.patch](office-windows.patch) has it; generate `wire` after applying it. The runs with windows also let a bringer go on taking, which the patch does not.

## Left

- **A missed announcement makes a first block come last.** One light device first wanted a block 56 s after its upload, probably because it was changing connections then. `Prefetcher.Claim` waits for every block under way before the download asks for the others. It should ask at once.
- Three large files download at once (`fetch.lanes`), and a light device opens a file only once its download has begun. That probably explains members that were late with every first block in hand. The one full device was never late.
- Two blocks at once often take 4 s, and not 2.2, probably since a bringer's own link is busy with neighbours. A block's bringer is chosen when it queues. Choosing the idlest member when its turn comes may fill the link.
- Where three of four members are authors, the fourth brings and gives nearly everything.

## Where the bed loses to the model

The model's 11.8 s is for 1 GiB at real rates. **For the bed's 32nd it says 17.3 s,** since a block still has 4 MiB, and takes 1.1 s on each link. So half of the gap to 22.6 s is the scale.

A trace of the old code, with 100 devices:

| The last block | At |
|---|---|
| Is uploaded | 10.4 s, where the link needs 8.9 |
| Is in its office | 12.2 to 13.0 s |
| Has reached every member | 17.4 to 18.8 s |

So spreading is the loss. A block comes every 1.25 s, and members fall behind: the median one had the first block 2.1 s after it entered, and the last 5.0 s after. Their own links dropped about one packet for every nine of content, which the model's never do.
A bringer also gives nothing until it has the whole block. Bringing pieces with their proofs would let them spread meanwhile. That was not tried.
