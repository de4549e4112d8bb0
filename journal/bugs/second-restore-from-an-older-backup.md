# A second restore, from an older backup, lost a device's own edits

- **Found by:** A model testing the operator's tools.
- **How it showed:** A file was edited between two backups and renamed after the second. Both were restored, the older last. Everyone got the old content under the new name.
- **Cause:** Planning deleted the file's whole record of work, so that a snapshot taken again would not queue it twice. The part that the first restore had kept was forgotten with it.
- **Fix:** The record stays, wound back to the revision that the servers have. It gets an id of this device's own for that, since ops' ids derive from it and the revision may be a colleague's.
- **Cost:** None.
- **Test:** `TestWorkIsSentAgainAfterEachRestoreFromAnOlderBackup`.
