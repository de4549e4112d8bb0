# An approved save was braked again

- **How it showed:** A large save was approved, and a script deleted 1,000 files while it went up. The save never arrived.
- **Cause:** Both were in one commit, which the brake refuses whole.
- **Fix:** What has waited at the brake leaves in commits of its own. The boundary is in the folder's record, so it outlasts a restart.
- **Test:** `TestWhatWaitedAtTheBrakeLeavesWithoutWhatCameLater`, `TestWhatWasApprovedLeavesByItselfAfterARestartToo`.
