# Unlock passes a mapped writer

- **Case:** A program has stored into a locked file through a mapping. `status` says synced and `unlock` exits 0, so the next holder starts without that work.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Release` (device/locks/keeper.go) looks at `Drafted` and `Unsent`, but not `Open`. Only `accept` calls `AskForStores` (device/calls.go), so dirty pages have begun no draft.
- **Fix:** `unlock` asks for those pages too, and then refuses as for any unfinished write.
- **Test:** `TestUnlockDoesNotPassWhatWasStoredThroughAMapping`.
