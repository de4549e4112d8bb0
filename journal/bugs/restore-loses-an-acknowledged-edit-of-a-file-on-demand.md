# Restore loses an acknowledged edit of a file on demand

- **Case:** After a backup, ana edits a file, and then ben, who keeps it on demand, appends to it. Both are acknowledged. After a restore neither is sent again, though both devices connect and each still has the bytes of its own edit. The whole file is only in ana's quarantine.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: only a file's last author resends it. Ana quarantines it as a colleague's content, and `hasChanges` (device/restores/again.go) fails for ben, who never had her block.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/resending-after-a-restore/restore-loses-an-acknowledged-edit-of-a-file-on-demand`.
