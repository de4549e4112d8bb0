# A directory saved through an ignored backup name erased a colleague's edit

- **Who found it:** a model testing names and commands.
- **How it showed:** with `*.bak` ignored, a stale program renamed `model.zarr` to `model.zarr.bak`, wrote a new one and removed the backup. The edit was only in history.
- **Cause:** a move out of sync is a deletion for everyone else, and only a file's own move was judged as one.
- **Fix:** each file beneath such a directory is judged as the mover's deletion.
- **Cost:** none beyond the walk that the deletion already made.
- **Test:** `TestADirectorySavedThroughAnIgnoredNameKeepsAColleaguesEdit`.

## The directory came back too soon

- **Who found it:** the first tester's script, run again on a very busy machine.
- **How it showed:** the program's `mkdir`, just after it had moved its directory aside, failed with `EEXIST`.
- **Cause:** the undone deletion brought the directory back within milliseconds.
- **Fix:** its name is kept free until the program's job is over, for 2 s at most, as a stale save's is. The colleague's file is that much later.
- **Test:** `TestADirectoryThatAStaleProgramPutsAsideLeavesItsNameFree`.
