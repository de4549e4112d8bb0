# Slow commit is dated late and a rewind takes good work

- **Case:** The log gives the time of each save, and a rewind takes a folder back to how it was at a time. A laptop on a slow link saves a picture of 900 kB, and retouches it. Seconds after that, it saves something bad. A colleague rewinds the folder to a moment between the two. The servers date a save by its age when its commit *left* the device, counted back from when the commit is *applied*, so the whole journey is added. The rewind deletes the picture, and exits 0. HOW=slow (default): the link has 400 kbit. HOW=meta: the link is fast, and the metadata servers are paused for WAIT seconds.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `saveTime` (`internal/meta/folder/savetime.go`) takes the age at `SentNs`, stamped before the bytes leave (`internal/link/commit.go`),
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/late-dates/slow-commit-is-dated-late-and-a-rewind-takes-good-work`.
