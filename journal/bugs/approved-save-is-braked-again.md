# An approved save was braked again

- **How it showed:** A large save was approved, and a script deleted 1,000 files while it went up. The save never arrived.
- **Cause:** Both were in one commit, which the brake refuses whole.
- **Fix:** What has waited at the brake leaves in commits of its own. The boundary is in the folder's record, so it outlasts a restart.
- **Test:** `TestWhatWaitedAtTheBrakeLeavesWithoutWhatCameLater`, `TestWhatWasApprovedLeavesByItselfAfterARestartToo`.

It showed once more, under load, and not in two traced runs. The boundary was noted only while the folder rested on a refusal. One that had been told
to ask again before the save was made, and whose harm was then discarded, never rested again. Now `approve` notes the boundary together with the time that it
sends (`TestWhatIsApprovedWhileTheFolderAsksAgainLeavesByItself`). That this was the failed run's cause is read from the code.

## Still open: later harm follows it out

- **How it shows:** the same script failed 5 of 9 runs on a crowded machine, and 1 of 2 with `290fff5c`. The save stays braked, and `status` says so.
- **Cause, from six traced runs:** the approved commit leaves alone, but the deletions follow it in the same series, before its answer. In the four failures the device was then stopped
  with the approved commit still to be sent again. The next retry moved the boundary to the queue's end, and both went in one commit. Why the first was not taken was not traced.
- **[A fix](approved-save-is-braked-again.patch),** which came after the last check had begun: nothing follows across the boundary until the answer. With it 8 of 8 runs passed. It has had no other test than the package's.
- **Test:** `TestNothingFollowsWhatWasApprovedBeforeItsAnswer`, marked.
