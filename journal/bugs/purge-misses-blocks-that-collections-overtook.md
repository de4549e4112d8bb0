# Purge misses blocks that collections overtook

- **Case:** After a purge the next `gc` erases the file's bytes, or names the server. Collections overtake a commit a few times, so the gateway stamps its blocks ahead of the floor. The file is purged later. The `gc` that follows raises the floor by one, every server spares the blocks, and it reports nothing and records the purge as erased.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `lead` (`gateway/commit.go`) stamps ahead of the floor, so the deletes spare the blocks. `erasePurged` (`cluster/purge.go`) never hears of spared copies, and records the purge as erased.
- **Fix:** An erasure raises the floor past any stamp that a gateway can have given.
- **Cost:** 64 small commands to the shard for each folder with purged bytes, in place of one.
- **Test:** The script `purge-misses-blocks-that-collections-overtook`.
