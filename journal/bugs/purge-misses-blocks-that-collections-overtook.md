# Purge misses blocks that collections overtook

- **Case:** After a purge the next `gc` erases the file's bytes, or names the server. Collections overtake a commit a few times, so the gateway stamps its blocks ahead of the floor. The file is purged later. The `gc` that follows raises the floor by one, every server spares the blocks, and it reports nothing and records the purge as erased.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `lead` (`gateway/commit.go`) stamps ahead of the floor, so the deletes spare the blocks. `erasePurged` (`cluster/purge.go`) never hears of spared copies, and records the purge as erased.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/purged-bytes/purge-misses-blocks-that-collections-overtook`.
