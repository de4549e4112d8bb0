# Second load puts purged bytes back

- **Case:** `restore load` is run again after it has repeated a purge and `gc` has erased the file. It sends the purged blocks again, and no `gc` erases them or says so.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `backup/load.go` sends all that the backup retains, and `Usage.Erased` has caught up. **Lead:** Send only what the shard still references.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/purged-bytes/second-load-puts-purged-bytes-back`.
