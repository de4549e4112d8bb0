# The console showed times that were too early

- **How it showed:** A rewind to the time shown for a good revision undid it. "Last seen" was minutes early on the page after Revoke.
- **Cause:** History dropped the fraction of a second. A gateway reports a disconnection up to 2 seconds later, and the page read only the control group.
- **Fix:** History rounds up to the millisecond, and links to the exact moment. Gateways are asked for their recent sightings too.
- **Rejected:** Reading a whole second as its end. Whoever notes the time and then does harm would keep the first of it.
- **Its twin:** `vouch log` had the same fault, and shares the rounding.
- **Test:** `TestHistoryFollowsARenamedFileAndItsTimesCanBeRewoundTo`, `TestRevokingShowsWhenTheDeviceWasLastSeenAndSparesItsReplacement`, `TestARewindToTheTimeThatLogShowsKeepsThatRevision`.
