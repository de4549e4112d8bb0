# Restore loses an acknowledged edit of a file on demand

- **Case:** After a backup, ana edits a file, and then ben, who keeps it on demand, appends to it. Both are acknowledged. After a restore neither is sent again, though both devices connect and each still has the bytes of its own edit. The whole file is only in ana's quarantine.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: only a file's last author resends it. Ana quarantines it as a colleague's content, and `hasChanges` (device/restores/again.go) fails for ben, who never had her block.
- **Fix:** Open. `vouch quarantine restore` on ana's device brings back both edits.
- **Tried, and undone:** ana sent the edited content in place of her own save. The script passed, whoever connected first. A tester (a model) then had ben's laptop scramble the file and be revoked, and ana published its damage under her own name. That is worse (`TestNoDeviceSendsAColleaguesEditOfItsSaveAgain`).
- **Not tried:** ana keeps her save's hashes, and sends just that save where its changed blocks survive. A queued op would then differ from its entry's content, which recovery and lost races do not allow for.
- **Marked test:** `issues/resending-after-a-restore/restore-loses-an-acknowledged-edit-of-a-file-on-demand`.
