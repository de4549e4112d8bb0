# Sync replaced a database as it was opened

**Found by** a model testing a device's integrity.

**How it showed.** Two devices that each opened, wrote and closed one WAL database lost commits within seconds. So did one whose first block was still downloading.

**Cause.** A replaced file stays openable for a second, so SQLite got the old bytes and made its log beside the new. And a header that was not here yet counted as "no database".

**Fix.** One question, `File.IsTiedToName`, now decides both whether sync may replace a file and whether a replaced one may be opened. Such an open gets `ESTALE`, and the kernel looks the name up again. An unfetched header may be SQLite's.

**Cost.** If a database is replaced twice within one `open` call, that call fails. A file on demand whose size is a multiple of 512 takes no revision while it is open for writing and unread.

**Test.** `TestADatabaseThatSyncHasJustReplacedCannotBeOpened` and `TestADatabaseThatHasYetToBeFetchedStaysWhileItIsOpen`.
