# Pin is lost to a save of the same bytes

- **Case:** A colleague saves a pinned file through a second file, with the same bytes. The pin ends in silence, and offline the file gives EIO.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: a pin is `Entry.Keep`, so it goes by the file's id. `replacesEqual` (device/files/rename.go) makes that save a deletion and a new file, and `handOver` (files/succession.go) passes on no `Keep`.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/lost-pins/pin-is-lost-to-a-save-of-the-same-bytes`.
