# Rotten decision page stops a restore

- **Case:** One bit rots in an old page of decisions beside the backups. All that it held is in the backup itself, yet every `restore load` fails, and `restore open` says to run it again.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `cluster/repeat.go` and `cluster/restore.go`. **Lead:** Count it as loaded, with exit 1, as for missing blocks.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/failing-restores/rotten-decision-page-stops-a-restore`.
