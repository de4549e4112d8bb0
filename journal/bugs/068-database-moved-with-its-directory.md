# A colleague's directory move broke an open database

**Found by** a model testing a device's integrity.

**How it showed.** The commit in progress failed, every later write was refused, and the file ended up held.

**Cause.** Only files were asked whether they were in use. SQLite finds its journal by the path.

**Fix.** A directory's move waits while a database is open beneath it, and `status` says so.

**Cost.** That directory keeps its old name on this device until the program closes the database. Its files go on syncing.

**Test.** `TestADirectoryStaysWhileADatabaseIsOpenInIt`.
