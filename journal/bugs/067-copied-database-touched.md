# A copied database left without its journal if it was touched

**Found by** a model testing a device's integrity.

**How it showed.** `cp db; touch -r src db; cp db-journal` sent half a transaction.

**Cause.** Any open for writing ended the wait for the journal.

**Fix.** The first change of bytes ends it.

**Cost.** None.

**Test.** `TestACopiedDatabaseWaitsForItsJournalThoughItIsTouched`.

## A journal that comes late

**How it showed.** `cp db .`, and the journal over a second later. On a loaded machine that happened within one script, and failed `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn`.

**Cause.** SQLite's header changes only at a commit, so the bytes do not tell, and the wait went by the clock and by one process.

**Fix.** Two kinds of evidence. As a program writes a database's header, the client lists what it has open, and looks for a hot rollback journal beside a file with the same header. The copy is then held, however
late the journal is, and also if it never comes. That look runs apart from the write and skips FUSE, so no disk can hang the mount. And a copy now waits for up to 8 s while the script that made it goes on.

**Cost.** `cp db .; vouch wait` in a script takes 9 s, and not 1 s. The client reads 512 bytes of files outside the folder.

**Still open.** A journal over 9 s late, if the writer does not itself have the source open (`tar`, `rsync`, a download), or is hidden. Nothing on this device then tells the copy from a whole one.
That test failed again at a load near 300, with 21 of 22 databases held, and then passed 40 of 40. Which one left was not recorded; the test now says.
A late write-ahead log is not looked for: copies of live databases would all be held, and lack only commits.

**Test.** `TestADatabaseThatIsCopiedInMidTransactionWaitsForItsJournalHoweverLate`, `TestACopiedDatabaseWaitsForTheNextStepsOfItsScript`, and `TestACopiedDatabaseIsMarkedIfItsJournalComesLate` for what is open.

## A copy of a database that is in the mount

**Found by** a model testing the client.

**How it showed.** `cp a.db backup.db`, in the midst of a transaction that had spilled, gave everyone a malformed backup.

**Cause.** The look beside the source skips FUSE, and nothing took its place for this mount.

**Fix.** As a header is written, the files here that are open only for reading are asked the same question.

**Cost.** A pass over the open files for each database that is copied. A transaction that spills after the header was copied is not seen.

**Test.** `TestACopyOfADatabaseHereThatIsInMidTransactionIsHeld`.

## That fix outlived the recovery

**Found by** CI.

**How it showed.** A crashed database was copied with its journal, and SQLite recovered the copy. It never reached the colleague, whose `sqlite3` made an empty one. Without the journal, the copy took two `accept`s.

**Cause.** The copy is held as a draft, since its source is. The mark that it lacks a journal stayed on that draft, and passed to the save that SQLite or `accept` made of it.

**Fix.** The mark ends with the hold, unless an append ended that. It costs nothing.

**Test.** `TestSQLiteReleasesTheCopyOfADatabaseThatItRecovers`, `TestOneAcceptReleasesTheCopyOfAHeldDatabase`.
