# Emptied block server acknowledges into a deleted pack

- **Case:** An acknowledged block is on two servers' disks, and a server with an empty disk is not `/ready` until it has caught up. Three block servers. block1's data directory is emptied while it runs. It goes on appending to its open, deleted pack, and says that each block is fsynced. `/ready` and `cluster status` are green, so block3 is stopped for maintenance. Saves are then acknowledged with their bytes on one disk. A metadata server notices the same within a second.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: the lane keeps its open pack, and only `create` (`pack/writer.go`) or a flush of the index sees the loss. The metadata store has `CheckPresent` for this.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/false-second-copies/emptied-block-server-acknowledges-into-a-deleted-pack`.
