# A copied database left without its journal if it was touched

**Found by** a model testing a device's integrity.

**How it showed.** `cp db; touch -r src db; cp db-journal` sent half a transaction.

**Cause.** Any open for writing ended the wait for the journal.

**Fix.** The first change of bytes ends it.

**Cost.** None.

**Test.** `TestACopiedDatabaseWaitsForItsJournalThoughItIsTouched`.
