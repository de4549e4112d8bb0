# Testing the fixes to twins, swaps and batches

A model that had written none of them tried to break them, and looked for ordinary work that they disturb, beside `290fff5c`.

| Fix | Tried | Found |
|---|---|---|
| A twin's deletion | Both orders on real mounts. In process, 1,500 seeds of one device's 25 moves, deletions and saves, with slow links, late logs, outages and restarts, and a deletion that waits for another folder while its directory moves | The release loses the file in both orders, and this build in neither. No device's own deletion was undone |
| Its logs | By reading: the rule needs format 8 and a field that no older op has, and an op's checksum leaves that out | Nothing |
| A move onto an equal file | `cmp`, a kill, `rm`, against a colleague's offline deletion | The file stays |
| The ring of reads | 70,000 opens. Then a restart on random bytes, a cut file, one of 1 TiB and a directory | 4.5 MiB, mode 600 in a directory of 700. Each start succeeded, and the next move synced |
| Flipped bits | Two in a page, two in each of three pages, and three in one, as root and as a user | The first two are mended. The last reaches nobody |
| Batches and forks | Six jobs in Python and Blender, and `zip` | [Four outputs that lacked an input](bugs/a-frame-was-rendered-without-its-texture.md#tested-by-another-model) |
| Swaps | Eight jobs | [Deletions were undone after a renumbering](bugs/a-directory-swap-erased-an-edit.md#a-renumbering-looks-the-same) |

Failed lookups and listings were not tried on a real mount.

## The lent connector, by reading

Each jump of the filter ends where it should, and all but a fork or an exit of the borrower's real user is dropped. If the filter cannot be loaded, attached or locked, no socket is sent, and the client marks as one with no connector does.

- A sandboxed program that can reach the socket hears all of its own user's processes, and a message's number tells how many events the machine has had.
- From memory, socket filters could not ask for the user before about Linux 6.16. If so, the kernels before 6.6, which need the service most, are lent nothing. No other kernel was at hand.
- With a lent connector, a producer under `sudo` that fails at once leaves no mark, where the release left one. The limits say so.

## Tests that had not been seen to fail

One build had a switch for each change. With its change off, each of these failed: batch (the rule, and two of its conditions), fork, lookup (the failure, and its end), search (keeping one, and reviving none), equal move, swap (the rule, and the spool), ring (writing, its position and its checksum), the zone warning and the lent filter. The ring and zone tests passed 30 times with the race detector.

Nothing failed without the frames that say which reads a copy has taken. `TestARestartRevivesNoReadThatACopyHasTaken` now does.
