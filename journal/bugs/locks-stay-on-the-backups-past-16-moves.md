# Locks stay on the backups past 16 moves

- **Case:** The holder of 20 locks moves the files to old/ and fills their names again. Four locks stay on the backups, and a colleague saves over those files. HOW=twice has one file, which is moved twice.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `rememberedMoves = 16` (meta/folder/lockrules.go), for the whole folder and all holders. `lockFor` also looks for the lock only at a move's `To`, so a second move breaks the trail.
- **Fix:** From shard format 7, each lock lists the names that it has left in the last minute, and each of those has a row that leads to it.
- **Rejected:** a longer list in the folder's record, which every commit rewrites.
- **Cost:** one lookup for each new name, in a folder that has locks.
- **Test:** `TestLocksComeBackToTheirNamesAfterAnyNumberOfMoves`.
