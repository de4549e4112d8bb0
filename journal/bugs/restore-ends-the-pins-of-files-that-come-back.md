# Restore ends the pins of files that come back

- **Case:** A device has pinned a recent directory of a colleague, and connects first after a restore. The directory comes back unpinned, and gives EIO offline. `status` says only that the copy in quarantine is not needed.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Keep` goes with the entry when the device follows the servers. The record in `STATE/pins` is read only after a rebuild (`RecallPins`, device/space/pins.go).
- **Fix:** [a pin stays with its name](pin-is-lost-to-a-save-of-the-same-bytes.md).
- **Tests:** `TestAPinStaysWithItsNameWhenSyncTakesItsFile`, `issues/lost-pins/restore-ends-the-pins-of-files-that-come-back`.
