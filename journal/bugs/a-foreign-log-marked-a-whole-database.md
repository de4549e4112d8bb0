# A foreign log marked a whole database

- **Who found it:** a model that tested the client.
- **How it showed:** another database's `-wal` was copied beside one that SQLite had made here. That was marked as having left without its journal, and stayed so after a discard.
- **Cause:** any copied journal counted as the late one of the database beside it.
- **Fix:** a database that SQLite saved last on this device has left none behind. That is [a note](a-restart-forgets-reads-and-searches.md), which outlasts the client.
- **Rejected:** lifting the mark at the discard. If the journal was the database's own, colleagues still lack it.
- **Test:** `issues/needless-holds`.
- **For a restart:** `TestAForeignLogMarksNoDatabaseAfterARestart`.
