# Emptied block server acknowledges into a deleted pack

- **Case:** An acknowledged block is on two servers' disks, and a server with an empty disk is not `/ready` until it has caught up. Three block servers. block1's data directory is emptied while it runs. It goes on appending to its open, deleted pack, and says that each block is fsynced. `/ready` and `cluster status` are green, so block3 is stopped for maintenance. Saves are then acknowledged with their bytes on one disk. A metadata server notices the same within a second.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** the lane keeps its open pack, and only `create` (`pack/writer.go`) or a flush of the index sees the loss. The metadata store has `CheckPresent` for this.
- **Fix:** After each fsync, and before it is acknowledged, the pack's name must still lead to the open file. If not, the write fails and the index is rebuilt, so the others refill the server. An idle server looks for its newest pack every second.
- **Weighed:** A check each second alone, as the metadata store has, leaves a second of false acknowledgments.
- **Cost:** Two `stat` calls for each fsync.
- **Test:** `TestNothingIsAcknowledgedIntoAPackThatHasLostItsName`, `TestAnIdleStoreFindsThatItWasEmptied`, and the script `emptied-block-server-acknowledges-into-a-deleted-pack`.
