# Reading a locked WAL database left it read-only for good

**Found by** a model testing the device client.

**How it showed.** An ordinary user could not write it afterwards, even with the lock.

**Cause.** SQLite gave `-shm` the mode that a locked file shows, and left it behind.

**Fix.** A companion shows its database's own rights to write.

**Cost.** None.

**Test.** `TestACompanionCanBeWrittenIfItsDatabaseCan`.
