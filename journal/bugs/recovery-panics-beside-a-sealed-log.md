# The client crashed at start after a power cut with a database open

- **Found by:** A model checking a record of clients against the promises.
- **Showed as:** About half of all starts ended in a panic, until one got through.
- **Cause:** The cut left a broken draft of the database, and a log that the store had sealed but the index had not. Recovery took them in a map's order. Setting the database aside discarded its log's draft, which no longer existed.
- **Fix:** Sealed saves are finished first. The log that goes to quarantine is then the newest, too.
- **Cost:** None.
- **Test:** `TestADeviceStartsWithABrokenDatabaseBesideItsSealedLog`.
