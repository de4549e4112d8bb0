# Smaller faults that testing the fixes left open

Two tests each failed once, on a machine with about eight runnable threads for each core. `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn` let a database leave, which is what [a journal that comes a second late](067-copied-database-touched.md) does.
`TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot` had 71 MiB undelivered against its bound of 64. Neither was traced.

Two runs of the whole suite met a disk that stalled for minutes under other tests, and the partial cuts of `test/network` failed in both, some before their cut. They pass on a quiet machine.
`TestASeriesKeepsItsOrderWhenItsGatewayDies` times out about once in twenty with six copies of it on two cores, where a run that passes takes nearly as long. No run showed a wrong order.

[Fresh seeds](../fresh-seeds.md) 8301 and 8332 of the independent check each showed a small fault once. Neither was traced, and neither has a test.
