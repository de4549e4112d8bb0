# Large files, and cold reads

*Quiet* is a 32-core machine with nothing else on it, and one disk for everyone. All times are seconds, in three runs, with every byte compared.
[Earlier trials](network-speed.md#who-gets-the-disk) are not repeated here.

## The roofline

| Processor seconds for each GiB | Writer | Servers | Reader |
|---|---|---|---|
| Until it is read on another device | 5.5 | 13.4 | 4.1 |
| SeaweedFS 4.18 with three copies and no TLS | 2.4 | 13.9 | 2.1 |
| A cold read | | 6.5 | 4.3 |
| SeaweedFS, on a shared machine | | 0.9 | 2.4 |

The profile is flat: no line is a tenth of the whole. Five TLS hops are about half of it, and the rest is hashes, page sums and copies to and from files.
For 2 GiB the disk needs 2.0 s for the servers' copies. The reader cannot begin before the commit, and then needs 1.0 s to fill its own pages. So the limit is about 3.0 s.
A cold read of 512 MiB cannot beat those pages either, at 0.25 s.

## Each change

| 512 MiB, quiet | Cold read | Written, until read elsewhere | |
|---|---|---|---|
| Four blocks ahead | 0.86, 0.81, 0.79 | 1.23, 1.14, 1.18 | |
| Eight | 0.64, 0.67, 0.59 | | |
| Sixteen, and twice what has been read | 0.52, 0.57, 0.56 | | Kept, for fast readers |
| And blocks are stored side by side | 0.45, 0.45, 0.47 | | Kept |
| And without reading the gap first | 0.46, 0.43, 0.44 | | It would overwrite evidence of rot |
| Huge pages for received blocks, alone | 0.76, 0.70, 0.78 | 1.19, 1.04, 1.17 | Nothing on top of what was kept: 0.47, 0.42, 0.47 |
| Devices write nothing out early, alone | | 1.29, 1.17, 1.27 | No gain |

**A wrong guess,** from an earlier prototype: that reading further ahead gains nothing. That was tried on six starved cores. With cores to spare, a block's way through three processes is the limit.

Sixteen blocks for everyone would leave 64 MiB on a thin link after each jump of a player. So the depth follows the reader's own rate. That rule came after the table,
and was timed only on eight cores at a load of 250: 1.62, 1.85 and 1.99, against 1.88, 2.14 and 2.95 before.

## Against the peers

| Work | Vouch | Peer | Goal |
|---|---|---|---|
| 2 GiB until read elsewhere, quiet | 14.04, 4.67, 3.85 | SeaweedFS with three copies: 6.59, 7.19, 6.02 | Twice its speed. **Missed** at 1.5 |
| 512 MiB, at that load | 3.00, 3.08, 3.12 | Syncthing: 2.50, 2.58, 2.51 | Three times. **Missed** |
| A cold read of 512 MiB, at that load | 1.62, 1.85, 1.99 | SeaweedFS: 1.07, 1.28, 1.05 | Level. **Missed** |

The 14 s was the machine's first run, in which every process took twice its usual processor time. [New machines have done that before](block-store.md).
Where cores are short, Vouch loses by what it computes: Syncthing makes one hop and one copy.
