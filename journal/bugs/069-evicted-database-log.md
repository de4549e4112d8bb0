# An evicted database with a spent log stopped syncing

**Found by** a model testing a device's integrity.

**How it showed.** It was held, and took no revisions.

**Cause.** Only the database's pages show that a log has nothing to add, and they had been evicted.

**Fix.** Eviction removes the companions, which it has just found to be spent.

**Cost.** None.

**Test.** `TestAnEvictedDatabaseWithASpentLogGoesOnSyncing`.
