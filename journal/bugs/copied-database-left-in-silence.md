# A copied database left without its journal, in silence

**Found by** model testers.

**How it showed.** `cp` of a database with a hot journal, run under `bwrap`, gave a colleague half a transaction. A `-wal` that came 12 s after its database left no mark. On a busy machine a slow `tar` parted the two, which failed `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn` now and then.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The original was looked for only on the client's own mounts | Its path is translated, by disk and root, to one of those |
| Only a late rollback journal marked | Any journal that the database needs does. That removes a question from package `database` |
| A pause of 1 s ended a copier's work, however slow it had been | It may pause for as long as it has gone on, less 4 s |

**Tried.** A pause of half the copy's time delayed brief copies too, and broke `TestACopiedDatabaseSettlesOnlyWhileItsCopierWorks`. Opening the original through `/proc/PID/root` needs the process alive, or a descriptor that keeps its mounts busy. Asking whether the copier still runs reads `/proc` under the core's lock, which can wait for that very lock.

**Cost.** A database in a copy that goes on for 10 s leaves 6 s after its end, not 1.

**Tests.** `issues/copied-databases`, `TestAContainersFileIsFoundAmongTheClientsMounts`, `TestOnlyACopierThatGoesOnMayPauseBeforeTheJournal`.

**Open.** `tar` exits with 0 if its input ends within a header, so a database whose journal came next leaves unmarked. Its calls and its end are those of an archive that ends with the database,
and the spilled pages change nothing in the database's header. Only a check of every index against its table could tell, and not for a table that has none.
