# Discarded changes were committed after a network cut

- **Found by:** A model testing the core under faults.
- **How it showed:** A commit was stuck on a cut path, was sent again by another, and was braked. `discard` exited 0. The path healed, and the first copy deleted the files for everyone.
- **Cause:** A deferred commit leaves no memo, and the discard had reset the count.
- **Fix:** A discard stores the ids of the ops that may have been sent, whether they were braked or waited for room or access. The device sends them before any decision, and whenever it can if it was offline, and the shard remembers them as refused. A decision also names the stop that it is for, so a late copy cannot end a later one. A number in every commit was rejected, since a device that loses its index would lose that too. The table first had a letter that every start erases, as a retired one's; the test with a power cut found that.
- **Cost:** A table in the index, two fields in `BrakeRequest` under format 5, and a memo for each such op. After a discard offline, a delayed copy could still win if an administrator approves, or room is freed, before the device reconnects.
- **Tests:** `TestALateCopyOfADiscardedCommitChangesNothing`, `TestALateCopyOfADecisionDoesNotEndALaterStop` (meta/folder), `TestADiscardedOpIsToBeWithdrawnUntilTheServersHaveHeard` (device/files).
