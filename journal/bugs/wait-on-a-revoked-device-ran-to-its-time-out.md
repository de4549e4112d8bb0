# `wait` on a revoked device ran to its time-out

- **Found by:** A tester (a model).
- **Showed as:** `vouch wait` failed only after its whole time-out, and named no unsent file.
- **Cause:** It ended early only for what a folder's queue had been told, and a revoked device is refused before any commit.
- **Fix:** It also ends once the cluster refuses the device, and lists every queued change.
- **Test:** `TestWaitOnARevokedDeviceNamesItsUnsentFilesWithoutTimingOut`.
