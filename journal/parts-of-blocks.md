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

## What is fetched, as built

| A program reads | The device fetches |
|---|---|
| Here and there in a file of over 1 MiB | Those bytes, rounded to 16 KiB. They are not stored, so offline only the kernel's cache has them |
| Up to 6 MiB in a row | Up to 1 MiB more. From a file's start, its first block, or all its blocks if it has up to four |
| More than that in a row | Whole blocks, and as many ahead as it has read, up to four. If it is fast, a quarter of a second's worth, up to 16 |
| Parts of one block that add up to its size, each counting at least 64 KiB | That block |
| Most of `shot.1001.exr`, and then opens `shot.1002.exr` | The next files: up to 64, and 128 MiB, a quarter of the budget or half the disk's spare room. Steps of up to four, either way, count too |

The kernel reads ahead too, by up to 4 MiB if the client runs as root.

A part comes with a proof of at most 448 bytes, from the tree of BLAKE3. A block server keeps the trees of the last 32 GiB that it stored or read in part, in 64 MiB of memory.
The first part of any other block costs it a whole read, about 5 ms from its page cache, and so does each part of one that is stored compressed.
