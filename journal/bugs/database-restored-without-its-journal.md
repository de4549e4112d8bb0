# A database that was restored from quarantine left without its journal

A model found this by following the advice of `vouch status` in its order.

**How it showed.** After `vouch discard` of a database with a hot journal, each of the two was an item. Restoring the database first published it in mid-transaction, and `integrity_check` failed on other devices.

**Cause.** `quarantine restore` copied one file, and nothing beside the source showed that it had a journal.

**Fix.** The two are restored together, the journal first, whichever is named. They are paired by name, by reason and as each other's nearest in time, so items of earlier releases are paired too.
Another journal at that place is not replaced.

**Rejected:** refusing the database until its journal has been restored. A hot journal would meanwhile lie beside the wrong database, and SQLite would play it back.

**Cost.** Restoring a journal in place replaces its database too, whose last save history keeps. Items over ten minutes apart are not paired.

**Tests:** `TestADiscardedDatabaseIsRestoredWithItsJournal`, `TestAJournalBelongsToTheDatabaseThatWasSetAsideWithIt` and `TestARestoreThatFailsLeavesTheDatabaseAndJournalThatWereThere`.
