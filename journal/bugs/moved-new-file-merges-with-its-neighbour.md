# An edit of one file overwrote another that had once had its name

- **Found by:** A model testing the core, with a random search of small trees behind a slow upload.
- **Showed as:** A device made `N` and renamed it `M`, both still queued. A colleague made an equal `N`, which showed beside `M`. The device edited `N`, and everyone ended with only `M`, holding that edit.
- **Cause:** The queued creation still named `N`, so the servers merged it with the colleague's. Two files on the device were then one.
- **Fix:** A creation whose file has moved on is [kept apart](early-copy-merges-with-the-original.md), as a save that shows as a copy is. Offline too, a colleague's equal file is no longer carried off by that move.
- **The first fix was too narrow.** A model testing it found that a deletion frees the name too, and that an edit makes its file anew once a colleague has deleted it. The rule now covers any first save of a file that the servers lack, also behind a queued `chmod`, which a third model found.
  A colleague may also delete and remake a directory that was moved here, and save equal bytes at the old path. The servers put the queued save into the new directory, so new files in such a directory are kept apart too.
  Left: the same with an edit. Keeping that apart gives it a conflict name even if the directory is only deleted, which is far more common.
- **Rejected:** Refusing the edit on the servers. That keeps the bytes, but as a conflict copy beside the wrong name, and needs a walk of the file's history.
- **Cost:** History shows a conflict name for one revision. If the file is moved back to its first name while both are queued, it stays a conflict copy.
- **Tests:** `TestANewFileThatHasMovedOnDoesNotMergeWithAnEqualOneAtItsFirstName`, `TestASaveWhoseFileHasLeftItsNameLeavesAnEqualFileThereAlone`, `TestANewFileInAMovedDirectoryLeavesAColleaguesNewOneAlone`, and for what is left `TestAnEditInAMovedDirectoryLeavesAColleaguesNewOneAlone`, marked.
