# Discarded changes were committed after a network cut

- **Found by:** A model testing the core under faults.
- **How it showed:** A commit was stuck on a cut path, was sent again by another, and was braked. `discard` exited 0. The path healed, and the first copy deleted the files for everyone.
- **Cause:** A deferred commit leaves no memo, and the discard had reset the count.
- **Fix:** A discard stores the ids of the ops that may have been sent, whether they were braked or waited for room or access. The device sends them before any decision, and whenever it can if it was offline, and the shard remembers them as refused. A decision also names the stop that it is for, so a late copy cannot end a later one. A number in every commit was rejected, since a device that loses its index would lose that too. The table first had a letter that every start erases, as a retired one's; the test with a power cut found that.
- **Cost:** A table in the index, two fields in `BrakeRequest` under format 5, and a memo for each such op.
- **Tests:** `TestALateCopyOfADiscardedCommitChangesNothing`, `TestALateCopyOfADecisionDoesNotEndALaterStop` (meta/folder), `TestADiscardedOpIsToBeWithdrawnUntilTheServersHaveHeard` (device/files).

## After a discard offline

- **Found by:** The model that made the fix above.
- **How it showed:** The delayed copy still won if an administrator approved, or room was freed, before the device had reconnected to name what it had discarded.
- **Cause:** What made the copy harmless came after the discard, and needed the network.
- **Fix:** It now comes before. A commit carries a ticket, and a gateway voids that in the shard before it passes on a refusal. The shard tells the next ticket only to a commit that nothing refuses, and does not apply it. A device that hears one forgets the refusal, durably, so it can no longer discard that work. A lost index costs one such exchange.
- **Rejected:** An age limit on commits, which trusts clocks. Refusing to discard offline while a commit is unanswered, after which the approval would send everything.
- **Cost:** One more entry in the shard's log for each refusal. One more round trip when the refusal ends, and after each start of a device that has ever been refused in that folder.
- **Left:** A discard after lost write access, or after only an upload was refused, still relies on naming the ops once connected. A copy that lands first is then an ordinary change, which nothing had refused.
- **Tests:** `TestALateCopyOfARefusedCommitIsNotTakenOnceNothingRefusesIt` (gateway), `TestAnApprovalDoesNotLetALateCopyOfABrakedCommitIn` (meta/folder).
