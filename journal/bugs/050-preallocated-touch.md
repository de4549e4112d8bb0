# `touch` released a held, preallocated file

**Found by** a model testing a device's integrity.

**How it showed.** A downloader sized its file and was killed. Any open for writing then sent the zeros.

**Cause.** A resize through a read-write handle passed for SQLite's shrink after a commit, so the draft counted as a database that SQLite can recover.

**Fix.** It does so only in a draft that a journal already covers.

**Cost.** None.

**Test.** `TestWhatReleasesAHeldDraft`, and `TestAHeldFileLeavesByNoOtherProgram`.
