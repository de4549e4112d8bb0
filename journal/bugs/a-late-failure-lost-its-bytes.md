# A late failure lost track of its bytes

- **Found by:** Models attacking [an earlier fix](late-evidence-was-forgotten.md).
- **Showed as:** A program saved a third of a file and failed seconds later. If another had appended to the file meanwhile, or copied or filtered it, that had no mark.
  Now and then a crash of the client sent the fsynced stump of a `dd` that then failed.
- **Cause:** Any later save ended the following of an inode, and a copy had none. A draft is sealed before the transaction that stores its running programs, so a crash between the two left a save with no row. That last cause comes from reading: six runs did not show it.
- **Fix:** Only a save that replaces the bytes, or the program's own, ends the following. A save with a followed one's bytes, or whose programs have read one in its first minute, gets a row of its own. A sealed draft whose program had been awaited comes back from a crash marked.
- **Cost:** Each save is compared by size with those that are followed. All that a reader saves in that minute shares the mark, but for logs, databases and repositories.
- **Tests:** `TestALateFailureFollowsItsBytes`, `issues/forgotten-evidence`.
