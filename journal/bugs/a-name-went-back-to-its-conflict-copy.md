# Offline, a name went back to a save that had become a conflict copy

- **Who found it:** the independent check, with the fresh seed 8208. A model that traced that found the deletion.
- **How it showed:** a save lost its race, and the device went offline before it had the winner's bytes. The name and the conflict copy then showed the same save.
  If both had edited the file, deleting the seeming duplicate deleted the conflict copy too, and writing anything over the name replaced the copy. History kept it.
  If both had created the file, the editor's next save began a second conflict copy.
- **Cause:** the name went back together with a parent. In the first case that was the lost save, which the servers follow into its copy for any op. In the second it was one that they never had.
- **Fix:** it is now one that they never had in both. A save continues the copy only if its program has read or saved those bytes, or only appends.
- **What was rejected:** giving both cases the lost save as their parent, which ends the second copy and spreads the deletion. Hiding the copy while offline takes away a name that may be in use.
- **Cost:** a search of the folder's conflict copies when a file goes back, and at the first save of one that is behind. A program that has only written the file, and saves by moving it aside, begins a second copy.
- **Test:** `TestANameThatGoesBackToASaveWhichBecameAConflictCopy`.

## An edit tied the two names together again

A model testing that fix edited the name and then deleted it, which deleted the copy, even one that had been renamed. Where both had created the file, the fix had caused that.
The edit became the name's parent, so every later op followed it. The name now keeps the parent that the servers never had, and each save that continues the copy says so by itself.
A copy that has been moved to another directory is not continued. The same test shows it.

## A file that was open as the winner came

- **Who found it:** the independent check, with the fresh seeds 8415 and 8416. A model testing the last fix saw the renamed copy and the second one.
- **How it showed:** a program had the file open when the winner's revision was announced, and then wrote. Offline the name showed what that save had replaced (8415).
  If the name had been beside its copy, the save began a second one (8416, by inference: the record does not say whether the name had gone back). So did a save after a touch. A second edit of the name went into the copy though that had been renamed.
- **Cause:** a write to a replaced inode always got a name of its own, and the parent that the name had had, which beside a copy is one that the servers never had. A touch became the name's parent. Only the first edit looked at the copy.
- **Fix:** such a write takes the name back, unless a program has opened the new revision or that is whole. Otherwise it continues the copy if its program holds those bytes. A touch leaves the parent alone, and every edit looks at the copy.
- **What failed:** the first rule also caught an inode that was replaced because a draft was torn, which a test noticed. Counting the write as an open of the winner was rejected: offline, the name would give `EIO`.
- **Cost:** a revision that only `stat` has seen can give way to such a draft, as if that had begun a moment sooner. An extended attribute that is set and removed again on a name beside its copy stays on the winner.
- **Test:** `TestAnOpenFileIsSavedUnderItsNameWhileThatCouldGoBackToIt`, and more cases in the one above.

## The copy had yet to be downloaded

- **Who found it:** a seeded model of the check's writers, with slow downloads, written to test the last fix. It made a needless copy in 31 of 1,500 stories, and afterwards in 7.
- **How it showed:** the name was beside a copy that then vanished offline, or showed an earlier save, and the next edit began a second copy. So did an edit of a copy that showed the name's queued saves.
- **Cause:** a device downloaded its own small save to fill the copy. The copy was known only by what it showed, and took the name's false parent along with its saves.
- **Fix:** the copy is filled from the name's bytes, is also known by what the servers have in it, and gets its last op as its parent.
- **If both devices created the file,** an open descriptor goes with the copy, so its next save did not show under the name. It now also replaces what the name has gone back to, or could (`TestASaveOfAnOpenFileShowsOfflineThoughBothDevicesCreatedIt`).
- **What is left:** most of the model's other stories are [a save to a name that is absent here](107-second-conflict-copy.md).
- **Tests:** `TestANameBesideItsCopyContinuesThatThoughNothingCanBeDownloaded`, `TestANameIsKeptApartFromACopyThatHasYetToShowItsLastSave`, `TestACopyThatShowsTheQueuedSavesOfItsNameCanBeEdited`.

Filling the copy from the file itself first raced that file's next save. The copy then had no source, left the mount, and the save after began a second one.
`TestAnEditorContinuesAConflictCopyThatWasNeverAcknowledged` failed one run in five. The source is now kept open from the moment that the copy is asked for.
