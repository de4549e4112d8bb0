# A power cut just after a save by unlink and create deletes the file for everyone

- **Found by:** A model checking a record of clients against the promises.
- **Showed as:** Another program's fsync fell between `tar`'s unlink and its create, and the power went 3 ms after the close. The deletion was published. At 50 ms it never was. History keeps the file.
- **Cause:** That fsync made the unlink durable, and the new file was not yet.
- **Rejected:** Taking back every deletion that had no op at a power cut. `rm f; sync .` would then be undone, and nothing on the disk tells the two apart.
- **Not tried:** Syncing the index at a create whose name was vacated before the last sync. That narrows the window to the gap between the two calls.
- **Fix:** The disk now tells the two apart. An unlink, or a move to a backup's name, stores the machine's boot id, and a sync of its directory clears that. A deletion that becomes an op in another boot is undone.
- **Tried and undone:** Undoing it after any crash of the client, with a notice. Five tests showed plain deletions coming back after a kill, which no file system does. After a power cut any may, so there is no notice either.
- **Tests:** `TestAPowerCutJustAfterASaveByUnlinkDeletesNothing`, `TestAPowerCutUndoesOnlyADeletionThatMayHaveBegunASave`.
