# Second load puts purged bytes back

- **Case:** `restore load` is run again after it has repeated a purge and `gc` has erased the file. It sends the purged blocks again, and no `gc` erases them or says so.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `backup/load.go` sent all that the backup retains, and `Usage.Erased` had caught up.
- **Fix:** A load sends only what the shard still retains.
- **Test:** The script `second-load-puts-purged-bytes-back`.
