# Lock exits 0 on an old revision of a listed file

- **Case:** A listed file was opened offline, and a colleague has saved it since. `vouch lock` exits 0 on the old revision, and the save under it is a conflict copy.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `takeUnlocked` (device/locks/tend.go) takes the automatic lock with no wait for the head. `Take` (locks/keeper.go) skips its `s.Behind` check if `k.mine(before)`, though that lock was never current.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/lock-holders/lock-exits-0-on-an-old-revision-of-a-listed-file`.
