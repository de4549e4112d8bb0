# An order to discard took the next good save

- **Found by:** A model testing the operator's tools.
- **How it showed:** A stopped device discarded offline, or was installed anew, and an administrator ordered a discard too. It came back with nothing to send. Its next save went to quarantine, and `wait` exited 0.
- **Cause:** An order reaches a device as the refusal of a commit, so it waited for one, for up to 15 minutes.
- **Fix:** A device that had nothing unsent at its last welcome, and has not been braked since, ends the stop and discards nothing. The brake judges its queue afresh. One that discarded offline asks at once.
- **Rejected:** Comparing the saves' times with the order's, which trusts a gateway's clock against a shard's. Asking about every folder at each connection, which is a read for each device and folder after an outage.
- **Test:** `TestAnOrderToDiscardTakesNothingThatIsSavedAfterTheDeviceIsBack` (test/brake).

## A good save that met a reconnection

- **Found by:** A model testing the fix.
- **How it showed:** Only the last connection counted. A device that came back clear, and then saved offline within the order's 15 minutes, had that save quarantined.
- **Fix:** An index that has never heard how a folder's brake stands asks once, when it connects with nothing unsent, and ends an order then. A device that knew of its stop and came back clear stays clear until the servers next answer a commit.
- **Rejected:** Remembering every clear return: a device that had not yet heard of a new stop would end the order, and send its harm with a fresh count.
- **What failed:** Remembering it until a commit has been tried. A commit is taken from the queue before the welcome comes.
- **Left:** An order that is given after that return takes what the device saves before it next connects, as the manual says, if it was installed anew or has restarted.
- **Cost:** One request for each folder that a device may write and has not written, once.
- **Tests:** `TestAnOrderToDiscardEndsWhenADeviceReturnsInstalledAnew`, `TestAnOrderToDiscardTakesNoOfflineSaveOfADeviceThatWasBack`.
