# Two restores, or an unused token, let a removed device back in

- **Found by:** A model testing the operator's tools.
- **Showed as:** A backup from before a member joined was restored, and then a later one: its removal was forgotten. And a laptop that was revoked while a `device add --keep` token waited read new files after a restore.
- **Cause:** A cluster drops decisions on devices and folders that it lacks, and its list then replaced the device's. A new token ended a key with no decision, and the revocation then found no key to name.
- **Fix:** A device keeps its last list from each of four earlier histories, and hands those back too after a restore. Whatever ends an enrolled key records its revocation.
- **Rejected:** Having the servers carry such decisions. They have no folder to list some of them under, and storing them for each keeper would cost a command for every device as the fleet reconnects.
- **Cost:** A device that was given a new token after the backup is revoked by the restore, where its old key used to work again. `device add --keep` lets it in.
- **Tests:** `TestARemovalOutlastsTheRestoreOfABackupFromBeforeItsMember` in `test/backup`, and `TestAKeyThatANewTokenEndedStaysEndedAfterARestore`.

**What it broke,** as a model testing it showed. A freeze names no key, so one from an earlier list fell on a new device of that name at the next recovery. Adding a name after a restore now counts as its thaw. `TestANewDeviceIsNotFrozenForALostOneOfItsName` shows it.
