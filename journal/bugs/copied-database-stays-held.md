# The copy of a held database stayed held after SQLite recovered it

**Found by** a model testing the fixes to finished saves.

**How it showed.** A database was copied with its hot journal. Commits to the copy never left.

**Cause.** The copy was held as plain bytes, which no journal can mend.

**Fix.** A copy inherits its original's need for a journal, and is released as that is.

**Cost.** None.

**Test.** `TestSQLiteReleasesTheCopyOfADatabaseThatItRecovers`.
