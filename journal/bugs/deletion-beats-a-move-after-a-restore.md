# After a restore, a deletion beat a move that it had not seen

- **Who found it:** a model testing the fixes to the servers.
- **How it showed:** a colleague moved two directories after a restore, and lost a file from each when the deleter came back. Her own lost move gave way to his deletion. History kept the files.
- **Cause:** a deletion that was sent again said nothing of what it had seen. One queued in the outage named a position in the lost history. A move was sent again only if the servers still had the file, and a directory's move carried nothing back during a snapshot.
- **Fix:** the device weighs its deletions against the snapshot that takes it to the new history. One beneath a move that it did not know claims to have seen nothing; any other claims the snapshot's position. Moves are sent again over another device's deletion, and carry what was deleted beneath them.
- **What was rejected:** giving every deletion the last position that both histories share. A colleague's lost move that the deleter had seen is sent again after that position, and would undo the deletion.
- **What failed:** judging a directory by the revision that the device's work was built on. There is none if the servers kept that work.
- **Cost:** a byte in each record of work; older records read as before. Doubt keeps the file: a deletion that had seen a lost move is undone if the mover never received it, or sends the move again just before the deletion lands.
- **Tests:** `TestADeletionNeverBeatsAMoveAcrossARestore`, and `TestADeletionThatHadSeenALostMoveStands` for the opposite error.
