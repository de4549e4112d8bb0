# A failed read emptied a file for everyone

- **Found by:** A model testing transfers.
- **Showed as:** Offline, `perl -pe … f >/tmp/t; mv /tmp/t f` took `EIO` for the end of a file on demand. Every step exited with 0, and colleagues got an empty file with no mark.
- **Cause:** The error counted only against the program that got it, and another made the save.
- **Fix:** A failed read is stored with the revision, until a read mends it. A save that shortens that revision is marked, unless its own program has read it.
- **Cost:** One write to the index for a revision's first failed read.
- **Tests:** `TestASaveThatShortensAFileWhichCouldNotBeReadIsMarked`, `issues/failed-reads`.
