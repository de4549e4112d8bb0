# An input was deleted for everyone while what was made of it was held

A model found this by typing everyday commands with one bad operand.

**How it showed.** `gunzip bad.gz keep.gz`, `xz typo f` and `mv typo f ../other-folder/` exit 1, so their last output was held. The deletion of its source was sent. Colleagues had neither file, and after `vouch discard` nor had the author.

**Cause.** A deletion was undone only if the deleted file was itself held. Nothing tied it to the verdict on an output.

**Fix.** A file that a program has read, and deletes while an output that it has closed awaits its fate, comes back if that output is held or torn. A file of the program's own making, such as a lock, does not.
For `mv` and the compressors the deletion also shows that the output is whole, so that is sent.

**Rejected:** taking any program's deletion for such a sign. A script may delete its input in a `finally`.

**Cost.** A program that reads and deletes a file just before it fails on an unrelated output gets that file back, with a notice. The tie is in memory, and ends when the deletion is queued, 400 ms later at most.

**Test:** `TestAnInputStaysIfWhatItsProgramMadeOfItIsHeld`.
