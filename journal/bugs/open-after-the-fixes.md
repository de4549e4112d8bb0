# Smaller faults that testing the fixes left open

Each was found by a model that read a fix and tried to break it. None has been tried. Those with a script are in `test/issues`.

| Fault | Cause, from reading | Lead | Script |
|---|---|---|---|
| Files purged after a lossless recovery come back. New with [the rule for expired positions](023-restore-and-expiry-erase-work.md), which stays because the old fault erased work | The witness that a position survived expires too | Keep each folder's head at each recovery for good | `purge-after-a-recover-that-lost-nothing-is-undone` |
| A kept block disk of the previous release is refused after `restore open`. New with [the label](016-block-server-takes-a-foreign-disk.md) | An unlabelled disk names no authority until a rotation | Put the lost servers' keys in the restore | None |

Two tests each failed once, on a machine with about eight runnable threads for each core. `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn` let a database leave, which is what [a journal that comes a second late](067-copied-database-touched.md) does.
`TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot` had 71 MiB undelivered against its bound of 64. Neither was traced.

A second reader found two of the independent check's rules looser than their reasons need. `resurfaced` should require that the old disk held the late save unsent, and `acknowledgments` that the wait gave the rotten save up.
