# A rebuilt block index raised a false alarm of lost blocks

- **Found by:** A model checking a record of clients under faults.
- **How it showed:** After a block server rebuilt its index, `cluster status` reported blocks with no good copy, while `fsck` was clean.
- **Cause:** A stamp's record outlives the pack of a block that was collected, so the rebuild makes an entry with no data. Repair counted each bad entry as lost, without asking whether a revision names it.
- **Fix:** It asks the shard first, as the count of blocks that no server holds already did. If the shard does not answer, they count.
- **Cost:** One question for each batch that has such a block. The entries stay until the next collection past their grace, and a drain waits for that.
- **Test:** `TestOnlyBlocksThatARevisionNamesCountAsLost` (blocks). The tester's script passes.
