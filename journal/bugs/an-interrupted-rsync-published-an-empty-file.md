# An interrupted rsync published an empty file

- **Who found it:** a tester, a model, who stopped `tar`, `cp` and `rsync` in the middle of a burst. The last release has it too.
- **How it showed:** `rsync --inplace` or `--append` was stopped by SIGINT, SIGTERM or SIGHUP after it had made a new file, and before its first write. Every member got that file empty, with no mark. On a slow link the gap is long, since rsync gathers its writes.
- **Cause:** rsync opens without `O_TRUNC`, and exits with a code. A failing program that neither wrote nor emptied a file was taken to have made a lock.
- **Fix:** that excuse does not cover a file that rsync makes. A last file that really is empty still syncs, also when rsync exits with 23.
- **Left:** any other program that makes a file without `O_TRUNC`, and exits with an error before it writes. It makes the same calls as one that takes a lock and fails.
- **Tests:** the row "rsync fails before a first byte" in `rules/finished`. On real mounts, six of six interruptions published the file before, and none after.
