# A directory vanished between the steps of a save

- **Found by:** A model testing the fixes.
- **Showed as:** A colleague had deleted a directory, which stayed here for one queued save. `install` then removed that file to make it anew, and failed with ENOENT. The file was deleted for everyone.
- **Cause:** A directory that the servers have deleted went with its last child, though that child's removal had yet to settle.
- **Fix:** It waits for those too, as an arriving file does for the name that it needs.
- **Cost:** Such a directory goes up to 5 s later.
- **Test:** `TestASaveInStepsOutlastsAColleaguesDeletionOfItsDirectory`.
