# An order to discard took the next good save

- **Found by:** A model testing the operator's tools.
- **How it showed:** A stopped device discarded offline, or was installed anew, and an administrator ordered a discard too. It came back with nothing to send. Its next save went to quarantine, and `wait` exited 0.
- **Cause:** An order reaches a device as the refusal of a commit, so it waited for one, for up to 15 minutes.
- **Fix:** A device that had nothing unsent at its last welcome, and has not been braked since, ends the stop and discards nothing. The brake judges its queue afresh. One that discarded offline asks at once.
- **Rejected:** Comparing the saves' times with the order's, which trusts a gateway's clock against a shard's. Asking about every folder at each connection, which is a read for each device and folder after an outage.
- **Left:** A device that was installed anew counts as braked in `cluster status` until its first save there.
- **Test:** `TestAnOrderToDiscardTakesNothingThatIsSavedAfterTheDeviceIsBack` (test/brake).

**Left.** A model testing the fix showed that only the last connection counts. A device that came back clear, and then saves offline within the order's 15 minutes, has that save quarantined.
Remembering the clear return was rejected: a device that had not yet heard of its stop would then end the order and send its harm with a fresh count. Asking for stops at every clear connection would add a call for each folder to every reconnection.
`TestAnOrderToDiscardTakesNoOfflineSaveOfADeviceThatWasBack` is marked.
