# Tests that had been eased

A model's review of the sixth release found twelve changes that made a test easier, and six more came with the later fixes. A model that wrote none of them went through each.
A check that is back and fails is [marked](../docs/testing.md#writing-a-test), and has a row in [the known issues](../docs/known-issues.md).

## Undone

| Easing | Now |
|---|---|
| `TestNoHalfFileReplacesAGoodOneInSilence` took "good or marked" in every row, and left four rows out for hidden programs | Four rows must be held wherever the client can see enough. Any other that leaves is a marked fault, and so are the four, which run again |
| "The database left without its journal" and "the marker showed first" passed once they bore a mark | Both are marked faults again, since a script sees no mark. The mark is still required |
| A failed program's picture was expected to leave after 15 ms | [It waits for its program](bugs/half-a-film-passed-for-a-picture.md), new or not |
| `TestRandomChangesConverge` let one blind write excuse its author's marks on any file | Only on a file that holds what was written blindly |
| The hung block server's test could measure no connection | It must measure one |
| Gateways' tests moved to a simulated clock, where work takes no time | `.ci/test` also runs the three that bound their queues on the real clock and TCP, with the machine to themselves as before. Under load a fourth, which allows no refusal, failed twice of three times |
| `TestAWriterCanStartTheNextClient` started it from `/` | It starts inside the mount. Under `-as-user` a shell starts it, which asks for its directory before any client runs, as [the manual](../docs/farm.md) says |
| The marked test of a file that is unpacked long before its rule was deleted | It is back, with 12 s where it had 60 |
| `doc.tmp` was expected to come back after `accept doc` | [A marked fault](bugs/held-file-moved-over-another-takes-its-save.md) |
| A displaced file no longer had to leave once its rules were mended | A marked fault. `status` must name it, and `accept` must send it |
| The console's test of a stop no longer asked `cluster status` for exit 1 | It does |
| A copier's other files no longer had to pass one that sounds private | Passing broke promise 7, so their wait is a marked fault. They must come once its minute is over |
| The bound on a busy file's saves moved from `.progress` to `out.tmp` | Both are tested. `.progress` must have all 1,100, where it had 1,025 |

## As strict as before

| Change | Why |
|---|---|
| The campaign drops every "replaced a save" problem | Its checker uses problems only to excuse a loss as told, so dropping one excuses less |
| The campaign's editors may get a conflict copy after the device's last reader missed a save, and one round opens the file first | That is [the rule](../internal/device/programs/README.md#stale-programs), which keeps a colleague's edit that was replaced before. The excuse reaches only needless copies, and no check of a loss. The editors' rounds still save without opening |
| Offline, `log.1` may be missing after a rotation | The test asks for the exact tree, with both files' bytes. Before, the name showed bytes that it never had |
| Two more marked leaks were deleted | A likely secret now stays, with tests. A plain name whose rule never comes is the same as one that has none |
| A careful ruin passes the brake | [The two histories](brake.md#a-careful-ruin) have the same calls and bytes |
| "Renaming" in `postponed_test.go`, and the check of quarantine in `busy_test.go`, became marks | Their fixes had leaked secrets. Each mark fails once its fault goes, the other checks still run, and both faults are listed |

## Not undone

`test/network` and `test/specimens` still run alone, since [the first runs out of time when it is starved](bugs/starved-servers-kept-dialling.md).

## What the stricter tests showed

With fewer rights and no process connector, "killed as it pipes" left in silence in 1 run of 6, at a load of 100. So had "a quick step in a loop", once before.
Those rows slept for 0.2 s so that the file was opened first. A consumer that is starved for longer finds no producer, which is [the stated limit](../internal/device/programs/README.md#limits) and has rows of its own.
The four producers now wait on a named pipe until the file is open. The first guess, that the 100 ms in which a failure is taken for a producer's had run out, was wrong: that user hears of no failures.
