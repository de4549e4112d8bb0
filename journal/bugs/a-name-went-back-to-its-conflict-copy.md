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
