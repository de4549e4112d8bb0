# An order to discard took the next good save

- **Found by:** A model testing the operator's tools.
- **How it showed:** A stopped device discarded offline, or was installed anew, and an administrator ordered a discard too. It came back with nothing to send. Its next save went to quarantine, and `wait` exited 0.
- **Cause:** An order reaches a device as the refusal of a commit, so it waited for one, for up to 15 minutes.
- **Fix:** A device that had nothing unsent at its last welcome, and has not been braked since, ends the stop and discards nothing. The brake judges its queue afresh. One that discarded offline asks at once.
- **Rejected:** Comparing the saves' times with the order's, which trusts a gateway's clock against a shard's. Asking about every folder at each connection, which is a read for each device and folder after an outage.
- **Left:** A device that was installed anew counts as braked in `cluster status` until its first save there.
- **Test:** `TestAnOrderToDiscardTakesNothingThatIsSavedAfterTheDeviceIsBack` (test/brake).
