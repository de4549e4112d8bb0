# Unanswered save sends purged bytes back

- **Case:** After a purge and a `gc` the bytes are on no server, and no device sends them back. A laptop saves a secret in an existing file. The servers apply that, but the laptop goes offline before it hears so. The file is purged, and `gc` erases it. On its return the laptop sends the commit again, with its content, while it is still catching up. The gateway stores the block, and the shard answers from its memo, so no erasure is called for. It is a race, so the script runs it in 20 folders.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** only a new file waits for the catch-up (`awaitsCatchUp`). The gateway stores the block, and `run` (`meta/folder/apply.go`) answers from the memo, so `refusePurged` never calls for another erasure.
- **Fix:** Any op with content on a purged file calls for another erasure, also if it is answered from its memo.
- **Test:** `TestAReplayedSaveOfAPurgedFileCallsForAnotherErasure`, and the script `unanswered-save-sends-purged-bytes-back`.
