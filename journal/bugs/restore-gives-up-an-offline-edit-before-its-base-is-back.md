# Restore gives up an offline edit before its base is back

- **Case:** During the outage, a device edits a recent file of a colleague, which it keeps on demand. After the restore it connects first. Its fsynced save is given up at once, as a fragment that cannot be restored, though the colleague sends the rest seconds later.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `upload.finish` (device/files/upload.go) calls `giveUp(o, partlyAbsent)` after two failures, with no allowance for authors who have yet to resend. The item is never completed afterwards.
- **Fix:** a fragment is stored with a recipe: the hashes of the revision beneath, and the sums of the pages that were written. `quarantine restore` completes it from the servers, checking each byte. That also brings back an edit that was set aside on a crowded disk, and one of a file on demand of over 64 MiB. A revision that was sent again no longer passes for a newer save, which `restore` would not replace.
- **Wrong at first:** the script still failed in 1 run of 3. A save that had been applied to its body knew its block only by a stand-in for the hash. Such a version now keeps its recipe in memory, until it is set aside.
- **Rejected:** keeping the save queued until its base returns. The author may never connect, and it would hold up the folder.
- **Cost:** the save needs a person's command. A recipe takes 43 bytes for each block of the file, and 7 KB for each changed one.
- **Tests:** `TestAFragmentIsCompletedFromTheServers`, `issues/last-good-copies/edit-set-aside-on-a-crowded-disk-cannot-be-restored`, `issues/resending-after-a-restore/restore-gives-up-an-offline-edit-before-its-base-is-back`.
- **A restart between the applying and the setting aside lost that recipe.** Such a save is now not applied while its file has ops, so the journal of drafts keeps what the recipe is made from. Storing the recipe beside the body would have been one more file to tidy. `TestAnEditThatIsSetAsideAfterARestartCanBeCompleted`.
