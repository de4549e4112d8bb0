# Rotten decision page stops a restore

- **Case:** One bit rots in an old page of decisions beside the backups. All that it held is in the backup itself, yet every `restore load` fails, and `restore open` says to run it again.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** Any failure of a repeat left the load unfinished.
- **Fix:** If a damaged page is the only failure, the load names it and exits 1, but counts as finished, as it does with missing blocks.
- **Test:** The script `rotten-decision-page-stops-a-restore`.
