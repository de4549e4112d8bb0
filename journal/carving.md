# Carving parts out of the device's core

**The problem.** `device/files` had 20,800 lines and 983 methods on one struct, and 130 of its 140 files were in one call cycle.
[Its replacement](new-core.md) would have prevented about a tenth of the bugs, and could land only whole.

**The choice.** Code that seldom assigns to an entry leaves, one part at a time, with the stored formats and the tests' assertions as they were.

| Step | Lines that left `files` | What it asks of the core, beyond a `Tree` |
|---|---|---|
| `vfs` | 87 | 39 methods, which is all that a front end can call |
| `tree` and its adapter | 71 more | |
| `mirror`, with the relinking of an emptied store | 756 | 6 |
| `scrub` | 125 | 8 |
| `space` | 743 | 14, where the aim was 12 |
| `locks.Guard` | 150 | 3 |

The call graph had promised 2,470 lines for the four parts, and 1,774 left. What stayed reads nodes or the queue: errands, the check of a held
draft, the search for leftover bodies, a file's standing, and the wait for a lock's last revision. The parts are still tested through a `Core`.
Nothing was timed, since the machine's load was 130 to 500. A change costs a few more calls and no more copies.

## Options

- **A lock for each part.** A part's rows must be committed with the entries that they follow from, or a crash parts them. So the core's lock guards all.
- **Parts that return requests as values.** `mirror` and `space` go back and forth between the disk and the tree many times in a round. Each has a small interface instead.
- **Each part names its own tables.** Two lists of letters could collide unnoticed, in a stored format. The core keeps the one list, and hands them out.
- **Exporting the core's `key` and `file`.** That would have touched nearly every file while others were mending them. The core converts at the seam.
- **A map from a part's folder to the core's.** The first draft had one. Walks begin with the core unlocked, so it would have raced with a new folder. `Folder.Owner` replaced it.

## Other systems

Only `disk` and five readers of `syscall.Stat_t` kept the core from compiling for Windows. Those now go through `disk.StatOf`.
That proves little: Windows has no real `disk.FS`, and recovery takes inodes and counts of links as evidence.
