# Restore gives up an offline edit before its base is back

- **Case:** During the outage, a device edits a recent file of a colleague, which it keeps on demand. After the restore it connects first. Its fsynced save is given up at once, as a fragment that cannot be restored, though the colleague sends the rest seconds later.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `upload.finish` (device/files/upload.go) calls `giveUp(o, partlyAbsent)` after two failures, with no allowance for authors who have yet to resend. The item is never completed afterwards.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/resending-after-a-restore/restore-gives-up-an-offline-edit-before-its-base-is-back`.
