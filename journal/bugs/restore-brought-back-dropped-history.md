# A restore brought back dropped history

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.
- **How it showed:** A file was deleted after the backup, and its history dropped to make room. After the restore any member could read it, and it filled the quota, so later work could not be sent again.
- **Cause:** At the repeat the file is current, since its author has yet to delete it again. The order then counted as done. It also kept whatever was current at the backup, in case a lost copy needed it.
- **Fix:** An order lists those copies now. If the servers have them all, a repeat also drops what an author has replaced again with an op that the order had seen, and `decisions repeat` looks for such ops each time. The first repeat says to run it again.
- **Found on the way:** A copy of a part, or an edited one, is not in that list, and an evicted one needs its source's blocks. The order now counts its making as a recall, so the history stays if the servers lack that.
- **Wrong at first:** A copy counted as safe if its source's revision was gone too. A tester renamed the source after the backup, so that revision was lost while its blocks were not, and the copy was destroyed. The copies themselves are now looked for (`second-repeat-of-a-drop-destroys-the-copy-of-a-renamed-file`).
- **Weighed:** Listing the deleted files in the order would need no second command, but is as large as the folder.
- **Limit:** History is dropped up to a position. If new work has replaced something first, the repeat stops there and says so. Orders of the sixth release list no copies, and keep the history as before.
- **Tests:** `TestARepeatedDropTakesWhatAuthorsReplaceAgain`, and the scripts `restore-brings-back-dropped-history` and `second-repeat-of-a-drop-spares-what-a-copy-needs`.
