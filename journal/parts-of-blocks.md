# Fetching less than a block

## The problem

A read of 64 KiB on demand fetched 4 MiB. A video's first frame fetched 24 to 29 MiB, since crossing into a second block started four more. Frames came one round trip at a time.
All figures are from a machine that others shared, at a load of 160 to 190, with every byte compared.

## Parts with proofs

| Option | Random 64 KiB of 256 MiB: median ms, in three runs | MiB for 40 reads |
|---|---|---|
| Whole blocks | 17.2, 13.9, 25.0 | 132, 116, 104 |
| The gateway reads and hashes the block, and proves the part | 8 to 15, in an earlier prototype | 2.5 |
| **The block server proves it, from a tree in memory** | 1.75, 1.93, 1.92. The slowest were 4.6 to 7.5 | 2.5 |
| The same, built to keep no tree when it stores, as for an old file | 5.8, 4.9, 5.4, beside 1.5, 1.6, 1.3 | 2.5 |
| Each block's tree in its pack | Not built. It would make old files as quick as new ones, for a new format of packs, and do nothing for blocks that are stored already | |

The tree costs no second pass, since it is how the server checks the block that it is storing. BLAKE3's own tree needs no new hash in any revision.
Bao's encoding was the model, but its leaves are 1 KiB, so its tree is a sixteenth of the block. Leaves of 16 KiB take 8 KiB, and are what the vector code hashes at once.
The block server, the gateway and the device each verify, at about 35 µs for 64 KiB. A part that fails on the block server has the whole block read and judged.

Parts are not stored. A body vouches for whole blocks, and a scrub would take a part for rot. A block is fetched once its parts have cost its size, so no reader pays more than twice.

## How far to read ahead

ffmpeg read 2.8 MiB of a ProRes file for its first frame, and 3.7 for a frame after a seek.

| Rule | First frame, MiB | After a seek |
|---|---|---|
| Four blocks, on crossing into the next | 24.1 | 28.1 |
| Parts for 4 MiB in a row, but whole blocks from a file's start | 12.2 | 7.9 |
| **Parts for 6 MiB, and from the start only the first block whole** | 5.1 | 7.9 |
| The same, with the 4 MiB of read-ahead that root gets from the kernel | 14.7 | 15.0 |

**A wrong guess:** that a program which reads 2.8 MiB makes the kernel ask for that. It asked for 4.2, so the test without a kernel passed while the real thing took 12.
Nothing in a request tells read-ahead from a read. Root's wider window is worth a third of a warm read's speed ([the mount](mount.md)), so it stays, and misses the goal of 6.
The price of the rule is 2 to 3 MiB fetched twice by a program that reads all of a long file. A cold read of 256 MiB took 0.85, 0.59 and 0.53 s, against 0.81, 0.69 and 0.53 before.

The kernel's reads overlap, so a part is listed before it is fetched. They also overtake each other, and one run in 30 took a plain read for two readers and fetched 2 MiB twice. Streaks that meet now merge.
Repeated runs found an older waste too: a reader that found a block absent just before another's fetch ended fetched it again.

## Sequences

120 frames of 256 KiB, 60 ms away, came at 169 and 174 a second, against 15 before and 130 for `vouch pin`. The window grows as 2, 8, 18, 32, 50 and 64 names.
Listing the directory to find the next name would cost its size. Names are counted instead, so a gap is simply not found. A program that reads only headers starts nothing.

What appends store is in [layers](layers.md).
