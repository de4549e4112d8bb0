# A command just after the mount came up was told that the device was not running

- **Found by:** `TestALockKeepsOtherDevicesOut`, once, on an overloaded machine.
- **Cause:** The client mounted, and then opened its socket.
- **Fix:** It listens first. A command then waits until the client serves.
- **Cost:** None.
- **Test:** `TestADeviceTakesCommandsAsSoonAsItsFilesShow`.
