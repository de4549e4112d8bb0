# The independent check called current reads stale

**Who found it:** a model running the independent check (seed 7108, 57 reads), and later another run (233 reads and 8 answers of `log`).

**How it showed:** reads after `wait` were "older than" revisions that were saved seconds after the read.

**Cause:** the checker, not the product. It dates each acknowledgment by its first sign, and lets that date bound every earlier revision
of the log. One sign is the author's next `wait`. In the second record a device saved offline, was killed and backed up, and the unsent save then
rotted. The device rightly gave it up as lost and put it in quarantine, and `wait` returned. Nine seconds later the old disk was put back, with
sound bytes, and the save was committed. The checker dated it by the first `wait`, and with it every revision of those nine seconds.
The record of seed 7108 was not examined.

**Fix:** if a save rotted before that `wait`, and a disk that was copied between the two was put back, the first `wait` on that disk dates it.
Every other sign counts as before. On the same record the rule judges the same 11,352 reads, and none breaks it.

**What failed:** dating by the revision's own time is no way out: that is when its device saved it.

**Cost:** none.

**Tests:** `TestHonestRecordsPass`, "an old disk has a rotten save", failed before. Three new cases of `TestDoctoredRecordsFail` show that a stale read is still
caught with no old disk, with no rot, and after the save has come back.

**A twin:** a new run of seed 7108 broke "a save replaces only what its writer read" with the same faults. Of two unsent saves the first was lost to rot and the second sent, and an old disk
then brought the first back as a conflict copy. The checker knows that case, but looked for the old disk before the revision's own time. It now looks before its acknowledgment.
The test's revision had a time that no real one has. It now has that of its save, and "a save overtakes the one beneath it" still fails without an old disk.
