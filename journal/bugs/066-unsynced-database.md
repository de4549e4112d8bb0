# A killed program with `synchronous=off` lost all its commits

**Found by** a model testing a device's integrity.

**How it showed.** It restarted, and found 1 of 101 rows.

**Cause.** An edit in place with no fsync was torn, and taken back, even if it was a database between transactions.

**Fix.** A SQLite or LMDB file that is edited in place is held, never torn. SQLite's next open and close releases it if a journal covered each edit.

**Cost.** None.

**Test.** `TestAKilledProgramKeepsCommitsThatItNeverSynced`.
