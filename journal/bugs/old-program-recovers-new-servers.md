# The last release's `cluster recover` let queued work in too soon

- **Found by:** A model testing the operator's tools.
- **Showed as:** Run against upgraded servers, it exited 0. Deletions and a move were then undone, and an edit became a conflict copy.
- **Cause:** The order of a recovery, with the control group and the devices before the shards, is kept by the command. The servers obeyed an older one that knew nothing of it.
- **Fix:** They refuse a request that names no groups, as only that release sends, and say to upgrade.
- **Test:** Each recovery in `internal/meta/witness_test.go` tries such a request first.
