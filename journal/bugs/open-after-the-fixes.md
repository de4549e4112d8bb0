# Smaller faults that testing the fixes left open

Two tests each failed once, on a machine with about eight runnable threads for each core. `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn` let a database leave, which is what [a journal that comes a second late](067-copied-database-touched.md) does.
`TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot` had 71 MiB undelivered against its bound of 64. Neither was traced.

A second reader found two of the independent check's rules looser than their reasons need. `resurfaced` should require that the old disk held the late save unsent, and `acknowledgments` that the wait gave the rotten save up.
