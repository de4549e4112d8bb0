# Outside copies and searches bound too little, and too much

All were found by a model testing the client, and came with [the rules that follow text](097-reads-that-were-not-followed.md).

| How it showed | Cause | Fix |
|---|---|---|
| After `git status` or `grep -r`, an old outside copy replaced a colleague's save | Any command on a terminal counted as a person's reading | Only a viewer, an editor or `diff` does, unpiped |
| So did `rsync -c` | It read its destination for a checksum | That is no reading, if its source is an old copy |
| After `cp f ~`, new work from anywhere under `~` became a conflict copy | All beneath the operand counted as the copy | Only what has one of the names in the file's path does |
| A shell that once found no directory made a conflict copy after `cd out; cat r` | Only the shell's own reading ended its search | So does that of one of its commands |

**Rejected:** ending a search when the shell finds the directory. It also finds it on the way to the file that it is about to overwrite.

**Cost:** a typed edit of `~/f` into `~/g` is no longer followed. Reading the newer file in an editor that is not listed leaves an old copy bound.

**Tests:** `TestOnlyShowingAFileEndsTheHoldOfAnOldCopy`, `TestTextThatPassesThroughAFileOutsideOverwritesNothingUnread`, `TestAJobThatFoundNothingReplacesNoFileThatCameSince`.
