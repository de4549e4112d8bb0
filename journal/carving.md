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

## The second carving

The goal was 12,500 lines, from 20,865. **It was missed:** about 14,150 are left, of which some 700 came with features meanwhile.
Methods on `Core` went from 1,006 to about 700, and its fields, with those of the structs that it embeds, from 151 to 107. The adapters' methods went from 66 to 170.

| Step | Lines that left | Calls beyond a `tree.Host` | Processor time for a file, in µs: before | After | Change | Allocations |
|---|---|---|---|---|---|---|
| `watch.Teller`, `incident` | 187 | | 567 (539 to 634) | 558 (476 to 647) | −2% | −2 |
| `rulebook`, `rebuild` | 2,140 | 7, 11 | 582 (516 to 634) | 564 (527 to 676) | −3% | +23 |
| `intent`, `habits` | About 2,000 | 15 | 570 (539 to 634) | 566 (531 to 620) | −1% | −8 |
| `restores`, `rounds`, `stopped`, `status`, `waiting.Keeper`, `journals`, `bodies`, `errand` | About 2,300 | 13, 13, 9, 6, 4, 1, 1, 0 | 521 (492 to 590) | 553 (520 to 592) | **+6%** | +22 |
| The same, in ten more runs | | | 569 (529 to 597) | 591 (553 to 614) | **+4%** | +20 |
| `supply` | 325 | 5 | 522 (496 to 573) | 523 (510 to 580) | 0% | −1 |
| `Reader.Child`, in nine runs | | | 568 (524 to 587) | 562 (536 to 591) | −1% | −44 |

These are the medians and ranges of six alternated runs of `BenchmarkManySmallFiles`, on tmpfs with `GOMAXPROCS=2`, on a shared machine at a load of up to 500.
It writes and receives 10,000 files, with no mount and no `/proc`. Changes under about 3% are noise.

One step passed the 3% that was allowed. Its profile shows no one cause. A `*wire.Place` escapes to the heap once it goes through an interface, which made most of the new allocations, and `Child` took those back.
From before the first step to after the last, a file went from 596 µs to 562, but that includes other work on speed.

| Choice | Instead of | Because |
|---|---|---|
| One `tree.Host` for what every part needs | The same dozen calls in each part's interface | A part's own interface then shows only what is particular to it |
| `intent` owns `Handle` and `Draft`, which the core embeds, and sees nodes through `Inode` | Its own table of open files, fed by events | Two tables of one thing would have to agree across every rename and crash |
| Scripts of events that play through a `Core` | A mock of `tree.Host` | A mock would be a second file system. The 52 stories take about a second, and found two wrong sentences in the manual |
| Each switch as a script, tried on a copy | Editing in place | Four people were changing the same files |

### What stays, and why

- **`Wait`** reads nearly all of the core's state. Outside, it would only have forwarded.
- **What acts on a verdict,** in `ends.go`, `misgivings.go`, `doubts.go` and `replan.go`: about 300 lines that assign to entries or rewrite the queue. Their judgements have left.
- **Reads of `/proc` under the core's lock.** Only the search of a piped reader's relatives was moved out. `finished.Use` still looks at each open, first write, close and release, and `seen` at each new process.
  `process.Table` has one lock, so moving some of those would leave the rest waiting on it. All must go at once, as looks that are taken before the call. That was not tried.
- **Some waits for the disk under a body's lock.** Applying an edit no longer holds that while the journal syncs. It does while it keeps a block for an unsent save, and while it moves pages on a full disk.

### Wrong guesses

- **That a tested script could be replayed on a newer tree unchecked.** It twice lost a line that someone had just added. Once that was a map's creation, and every device panicked for four minutes.
- **That only compiled code names the core's files.** The campaign removes defences by their text, and three of those had moved.
- **That the benchmark ran.** It had rotted before the first step, and nothing was timed until after the last.

## Other systems

Only `disk` and five readers of `syscall.Stat_t` kept the core from compiling for Windows. Those now go through `disk.StatOf`.
That proves little: Windows has no real `disk.FS`, and recovery takes inodes and counts of links as evidence.
