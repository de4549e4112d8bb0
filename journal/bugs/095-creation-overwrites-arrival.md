# A program that found no file replaced one that arrived since

- **Who found it:** the random test of editors, in CI. It was then taken for a fault of the test.
- **How it showed:** `if not exists(f): open(f, "w")`, with a colleague's file arriving in between, left only the local one.
- **Cause:** a failed lookup was not knowledge, and the kernel answered most of them from its cache.
- **Fix:** the kernel no longer caches absences, and the client notes who found a path absent. That program, or a command of that shell, is stale on a file that arrives there.
  A script that waits for a file must still be able to overwrite it, and a lookup does not say whether it is part of a `stat` or an `open`. So the name stays uncached, and a second successful lookup ends the doubt. A deletion is affected only [if the program fills the name again](a-program-that-found-no-file-deleted-one.md).
- **What failed:** describing a process at its first failed lookup took a version manager's launcher for a shell after it had become Python. Such a description is now redone at the next other call.
- **Cost:** every failed lookup is a round trip to the client, as it already was on Linux 6.19 to 7.1. The last 32,768 absent paths are kept, in memory only. A listing is not counted, since the kernel answers it.
- **Test:** `TestAProgramThatFoundNoFileReplacesNoneThatCameSince`.

## Two more routes

- **Who found them:** a model testing the fix.
- **How they showed:** `[ -e out/f ] || { mkdir -p out; echo > out/f; }` with `out` absent, and `shutil.copy` after `os.path.exists`, each replaced an arrival. So did `shutil.move`, and a `cp` that Python ran.
- **Cause:** the failed lookup was of the directory. And any second successful lookup counted as having seen the file, though a library makes those on its way to the write.
- **Fix:** a search for a directory holds, once, for each file beneath it that the program or its script comes to. So a job that has written a file there regenerates it freely. The kernel's own lookup for a `mkdir` is no search.
  Finding the file frees only a shell, whose every `stat` is its script's, a program whose failed looks came at that rhythm, or one that goes on for 2 s. A search binds the commands of any program, within its process group.
- **Cost:** a program that looks once, sleeps, finds the file and overwrites it unread at once gets a conflict copy: its calls are those of `shutil.move`. The test that expected a replacement there now polls. So does one that made a directory after looking for it, and overwrites a colleague's new file in it unread.
- **Tests:** `TestAJobThatFoundNothingReplacesNoFileThatCameSince`, `TestAProgramThatFoundNoDirectoryReplacesNoFileThatCameSince`, `TestAProgramThatPollsForAFileMayReplaceIt`.
