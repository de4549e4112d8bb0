# Watch tells of writes in a directory that has gone

- **Case:** Moving a directory to an ignored place gives `write` lines for all its files, at paths that no longer exist. Nobody wrote them.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `detach` (device/files/publish.go) saves each child under the ignored twin before publishing it, and `watch.Between` takes those steps for writes at the told path.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/untrue-watch/watch-tells-of-writes-in-a-directory-that-has-gone`.
