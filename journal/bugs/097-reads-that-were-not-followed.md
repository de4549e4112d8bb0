# Reads were not followed over a socket, between children, or for a hidden program

- **Who found it:** the developers, who had admitted it in the manual, and skipped three tests.
- **How it showed:** a Node program that got its text from a child, a script that handed `$(cat f)` to another command, and a hidden vim that backed the file up each overwrote a colleague's save.
- **Cause:** where a read's destination was not known, the rule assumed the harmless case.
- **Fix:** doubt is a conflict copy. A child reads for a parent that may hold its socket's other end, and a hidden child for any parent. What a shell takes in binds its other commands.
  A guess never brings a shell up to date. A hidden vim's or nano's reading is taken back if its save follows within a second.
- **What was rejected:** taking back every hidden program's reading would turn each loop that reads, changes and writes into conflict copies for good. Letting every child's reading bind its siblings would stop `make` from regenerating what a compiler once read.
- **Cost:** a hidden script that takes turns with a colleague through `$(cat f)` now gets a conflict copy.
- **Tests:** `TestAChildReadsForAParentThatMayHoldItsSocket`, `TestWhatAShellKnows`, and those of `test/apps/seen_test.go`, which no longer skip.

## Text that came through a file outside

- **How it showed:** `cp f /tmp/x`, an edit there, and `cp /tmp/x f` replaced what a colleague had saved meanwhile. So did a hidden script's `x=$(cat f); echo "$x" | dd of=f`.
- **Cause:** what a program knew ended with it.
- **Fix:** the last readers of a path are kept, with the outside files that they surely wrote. A writer that names or holds one of those works for that reader. In a script, where copies of copies cannot be followed, it is enough that the last reader wrote outside or was hidden, or that the writer takes in anything from there.
- **What failed:** judging only at the change let `rsync` through, since it opens what it replaces, and that counted as reading. Judging only at the truncation let `cat /tmp/x > f` through, since the shell does that.
- **What was rejected:** binding a script by every reading, which gives a conflict copy to each loop that makes a file and then counts its lines. Checking the outside file's time, since a `stat` may lead back into the mount and wait for the client itself.
- **What is left:** a reader that keeps the text by no visible means, such as the clipboard or a file whose name it makes up, outside a script. Its calls, and its sibling's, are those of a compiler and a generator under `make`, which must replace (`TestTextThatPassesBetweenChildrenOverwritesNothingUnread`, marked). A hidden program's backup, likewise.
- **Cost:** each process that reads has its command line and descriptors read once. Putting back an outside copy over a colleague's edit that was not opened on a terminal gives a conflict copy. So does any write by a hidden script that had read the file.
- **Test:** `TestTextThatPassesThroughAFileOutsideOverwritesNothingUnread`, also with `-as-user`.

## Through a pipe, or a file in the folder

- **Who found it:** a model testing the client.
- **How it showed:** `filter f | sponge f` and `filter f > t && mv t f` replaced a save that arrived while the filter ran. So did a Python program whose forked worker had read for it.
- **Cause:** a file's author counted only if its name looked temporary, and a pipeline's earlier programs never did.
- **Fix:** each content remembers the programs whose output went into it, and whoever opens or moves it works for those. A piped writer works for its pipeline's or script's last piped reader. A fork reads for its parent.
- **What was rejected:** binding whoever moves a conflict copy into place, and git, whose objects are all made from files that it once read.
- **Cost:** putting back a copy or an archive that was made in the folder, over a colleague's edit that was not opened on a terminal, gives a conflict copy. The last 16,384 contents are remembered, in memory only.
- **Tests:** `TestTextThatPassesThroughAPipeOrAFileBesideOverwritesNothingUnread`, `TestAForkedWorkerReadsForItsProgram`.
