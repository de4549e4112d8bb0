# Pin is lost to a save of the same bytes

- **Case:** A colleague saves a pinned file through a second file, with the same bytes. The pin ends in silence, and offline the file gives EIO.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: a pin is `Entry.Keep`, so it goes by the file's id. `replacesEqual` (device/files/rename.go) makes that save a deletion and a new file, and `handOver` (files/succession.go) passes on no `Keep`.
- **Fix:** only the device's person ends a pin. When sync deletes a pinned file or directory, the pin stays with the name, in the index, and goes to whatever sync brings there next (`PassPin`).
- **Tests:** `TestAPinStaysWithItsNameWhenSyncTakesItsFile`, `issues/lost-pins/pin-is-lost-to-a-save-of-the-same-bytes`.
