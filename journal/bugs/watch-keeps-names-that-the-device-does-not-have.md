# Watch keeps names that the device does not have

- **Case:** Offline, a new file gets its line, a new rule stops it, and it is deleted. No line ever takes it off the list. HOW=move has a move to a full folder, whose old name is filled again: `watch` prints a write of "NAME (moving)", which is not on this device.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Between` (device/watch/change.go) says nothing when `Agreed` goes and the file stays here, and has nothing to say at the later deletion. It also takes `Agreed.Place` for a name that this device shows.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/untrue-watch/watch-keeps-names-that-the-device-does-not-have`.
