# An evicted database with a spent log stopped syncing

**Found by** a model testing a device's integrity.

**How it showed.** It was held, and took no revisions.

**Cause.** Only the database's pages show that a log has nothing to add, and they had been evicted.

**Fix.** Eviction removes the companions, which it has just found to be spent. The test of concurrent calls then showed two twins. An evicted ordinary file named `NAME-journal` passed for a hot journal on the device that wrote it,
and clearing a companion that had a second name took its draft from under that name.

**Cost.** None.

**Test.** `TestAnEvictedDatabaseWithASpentLogGoesOnSyncing`.
