# A program that found no file replaced one that arrived since

- **Who found it:** the random test of editors, in CI. It was then taken for a fault of the test.
- **How it showed:** `if not exists(f): open(f, "w")`, with a colleague's file arriving in between, left only the local one.
- **Cause:** a failed lookup was not knowledge, and the kernel answered most of them from its cache.
- **Fix:** the kernel no longer caches absences, and the client notes who found a path absent. That program, or a command of that shell, is stale on a file that arrives there.
  A script that waits for a file must still be able to overwrite it, and a lookup does not say whether it is part of a `stat` or an `open`. So the name stays uncached, and a second successful lookup ends the doubt. Deleting the file is never affected.
- **What failed:** describing a process at its first failed lookup took a version manager's launcher for a shell after it had become Python. Such a description is now redone at the next other call.
- **Cost:** every failed lookup is a round trip to the client, as it already was on Linux 6.19 to 7.1. The last 32,768 absent paths are kept, in memory only. A path whose directory was absent, and a listing, are not counted.
- **Test:** `TestAProgramThatFoundNoFileReplacesNoneThatCameSince`.
- **Left open:** a model testing the fix found two other routes, which `test/issues` shows. Neither was tried. If the directory was absent too, the failed lookup is of the directory; binding all beneath it would give conflict copies to a build that regenerates `out/`.
  And `shutil.copy` looks its destination up several times, which is just what a script does that has waited for the file.
