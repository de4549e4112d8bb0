# Failed read offline empties a file for everyone

- **Case:** Offline, a script filters a file on demand through /tmp. The mount gives EIO, which the filter takes for the end. Every step exits 0, under `set -eo pipefail`, and the empty file replaces the good one for everyone, neither held nor marked. HOW=grep has a filter that fails, in a script that goes on.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `FailRead` (device/intent/reading.go) makes only the opener stale. Nothing passes that to its job or to the redirection that `mv` takes in, and the device's own content needs no reading.
- **Fix:** It came later. A first patch, in the history before `3ffeaa04`, mended it, but marked 3 of 24 healthy jobs.
- **Marked test:** `issues/failed-reads/failed-read-offline-empties-a-file-for-everyone`.
