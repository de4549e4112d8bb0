# Move during a backup leaves the file in neither folder

- **Case:** A file that was acknowledged long before is moved to another folder while a backup runs, which has copied the second folder's shard and not yet the first's. The backup has the deletion without the copy. A later drop-history of the first folder is then repeated by the restore, which destroys the backup's only revision of the file without a word. The mover's laptop is lost with the cluster, or with HOW=evict has evicted the file. The backup is paused with SIGSTOP to stand for a long one.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `backup/take.go` exports each shard only when its turn comes, four at a time and after the earlier ones' blocks, so the instants can be hours apart. The backup has the deletion without the copy. `decisions/lost.go` (`MayDrop`) then finds the move-out within the backup, and takes the copy for safe.
- **Fix:** A revision now says that it ends a move. `restore load` takes each such deletion since the backup began, seeks its mover's copy in the other folders, and puts the file back if there is none. That comes before any order is repeated.
- **Weighed:** Exporting every shard at once only narrows the gap. Exporting again until no move falls between two shards never ends on a busy cluster. Holding back moves during a backup makes saves wait for it.
- **Cost:** If the mover still has the copy and sends it again, the file is in both folders. The load names the folder and one such file. It makes one more call for each folder. Backups of shards before format 7 have no such marks.
- **Test:** `TestOnlyMovesThatABackupCutInTwoAreUndone`, and the script `move-during-a-backup-leaves-the-file-in-neither-folder`.
