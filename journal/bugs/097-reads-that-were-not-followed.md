# Reads were not followed over a socket, between children, or for a hidden program

- **Who found it:** the developers, who had admitted it in the manual, and skipped three tests.
- **How it showed:** a Node program that got its text from a child, a script that handed `$(cat f)` to another command, and a hidden vim that backed the file up each overwrote a colleague's save.
- **Cause:** where a read's destination was not known, the rule assumed the harmless case.
- **Fix:** doubt is a conflict copy. A child reads for a parent that may hold its socket's other end, and a hidden child for any parent. What a shell takes in binds its other commands.
  A guess never brings a shell up to date. A hidden vim's or nano's reading is taken back if its save follows within a second.
- **What was rejected:** taking back every hidden program's reading would turn each loop that reads, changes and writes into conflict copies for good. Letting every child's reading bind its siblings would stop `make` from regenerating what a compiler once read.
- **What is left:** text that passes between two children by a file outside the folder, or through a parent that is no shell. Another hidden program's backup.
- **Cost:** a hidden script that takes turns with a colleague through `$(cat f)` now gets a conflict copy.
- **Tests:** `TestAChildReadsForAParentThatMayHoldItsSocket`, `TestWhatAShellKnows`, and those of `test/apps/seen_test.go`, which no longer skip.
