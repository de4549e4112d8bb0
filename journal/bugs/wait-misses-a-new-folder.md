# `wait` missed a folder that had just been granted

- **How it showed:** `vouch wait` exited 0 before the folder was listed, if the device or its gateway had yet to hear of the grant.
- **Cause:** It asked for the heads of the folders that it knew. With none, it asked nothing at all.
- **Fix:** After waiting, it asks the control group for its folders, and starts again if it had not known one of them when it began.
- **Rejected:** The grants' version in the reply with the heads. That comes from the gateway's cache, which may be as late as the device.
- **Cost:** One read of the control group for each `wait`. An older gateway cannot answer, and passes as before.
- **Test:** `TestWaitCoversAFolderThatTheDeviceHasYetToHearOf`.
