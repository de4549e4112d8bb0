# After a restart, git again dropped the commit of a push that had lost

- **Found by:** `TestTheLoserOfTwoPushesCannotPullUntilHerCommitIsSafe`, once, on an overloaded machine. With a restart added, it failed at once.
- **Showed as:** `git pull --rebase` succeeded, and her commit was gone from the branch.
- **Cause:** [The guard](100-git-status-reverts-a-commit.md) asked whose revision the conflict copy is. The index keeps no author for a settled file, so that held only while the entry stayed in memory.
- **Fix:** It asks the device's record of its own work, which lasts 90 days.
- **Cost:** None.
- **Test:** The same, which now restarts the client.
