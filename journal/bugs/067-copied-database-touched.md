# A copied database left without its journal if it was touched

**Found by** a model testing a device's integrity.

**How it showed.** `cp db; touch -r src db; cp db-journal` sent half a transaction.

**Cause.** Any open for writing ended the wait for the journal.

**Fix.** The first change of bytes ends it.

**Cost.** None.

**Test.** `TestACopiedDatabaseWaitsForItsJournalThoughItIsTouched`.

**Still open.** A journal that comes more than a second after its copier has gone quiet is too late (`TestACopiedDatabaseLeavesIfItsJournalComesLate`). SQLite's header changes only at a commit, so the
bytes of a database in mid-transaction do not say so, and any fixed wait has an end. We weighed looking beside the copier's source, and did not try it: that reads another file system
from inside a write, which can hang the mount, and misses archives and downloads.
