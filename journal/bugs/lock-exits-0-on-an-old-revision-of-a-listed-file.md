# Lock exits 0 on an old revision of a listed file

- **Case:** A listed file was opened offline, and a colleague has saved it since. `vouch lock` exits 0 on the old revision, and the save under it is a conflict copy.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `takeUnlocked` (device/locks/tend.go) takes the automatic lock with no wait for the head. `Take` (locks/keeper.go) skips its `s.Behind` check if `k.mine(before)`, though that lock was never current.
- **Fix:** `lock` fails whenever a newer revision is waiting. It keeps only a lock that a person had taken before.
- **Test:** `TestNoLockIsTakenOnAnOldRevisionThoughAnAutomaticOneCameFirst`.
