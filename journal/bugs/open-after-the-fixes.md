# Smaller faults that testing the fixes left open

Two tests each failed once, on a machine with about eight runnable threads for each core. `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn` let a database leave, which is what [a journal that comes a second late](067-copied-database-touched.md) does.
`TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot` had 71 MiB undelivered against its bound of 64, and later 68 MiB at a load of 150. Alone it passed 12 runs of 12.
By reading, a gateway that is silent for over a second is passed over, and a silent device stops counting, so a starved process lets more through. The test is unchanged, and CI runs that package by itself.

Two runs of the whole suite met a disk that stalled for minutes under other tests, and the partial cuts of `test/network` failed in both, some before their cut. They pass on a quiet machine.
`TestASeriesKeepsItsOrderWhenItsGatewayDies` times out about once in twenty with six copies of it on two cores, where a run that passes takes nearly as long. No run showed a wrong order.

[Fresh seed](../fresh-seeds.md) 8332 of the independent check showed [an open that failed beneath a moved directory](working-directory-loses-its-path.md) once.

`TestLibreOfficeSavesADocumentThatStaysOpen` failed once at `d1c94c54`, at a load near 200, and [has been traced](a-child-read-for-nobody-past-256-descriptors.md).
In the same run `TestARunOnABedCrossesItsNetwork` counted fewer bytes on the devices' links than they had received.

## Leads that nobody followed

Models testing the fixes saw each of these once or twice.

- One power cut with several torn files marked a healthy device as sick.
