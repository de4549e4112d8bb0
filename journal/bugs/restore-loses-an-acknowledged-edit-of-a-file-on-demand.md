# Restore loses an acknowledged edit of a file on demand

- **Case:** After a backup, ana edits a file, and then ben, who keeps it on demand, appends to it. Both are acknowledged. After a restore neither is sent again, though both devices connect and each still has the bytes of its own edit. The whole file is only in ana's quarantine.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: only a file's last author resends it. Ana quarantines it as a colleague's content, and `hasChanges` (device/restores/again.go) fails for ben, who never had her block.
- **Fix:** a device notes each colleague's revision that keeps a block of its own last save (`resend/patched.go`). If that save is lost and nobody has sent the file, it sends the edited content under its own op's id, on which the colleague's work then builds. It does not if it missed an administrator's order.
- **Rejected:** uploading the bare blocks for the colleague to name, which works only if they connect later, and before collection.
- **Cost:** one row in the index for each such file. After a restore, history gives the edits to the first author.
- **Tests:** `TestASaveIsSentAgainWithTheEditsThatAColleagueMadeOnDemand`, `issues/resending-after-a-restore/restore-loses-an-acknowledged-edit-of-a-file-on-demand`.
