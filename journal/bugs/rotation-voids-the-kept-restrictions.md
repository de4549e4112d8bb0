# A restore forgot a removal whose witnesses had missed a rotation

- **Found by:** A model testing the operator's tools.
- **Showed as:** Backup, `member remove`, the only other member shuts down, `authority rotate`, restore. The removed member read new files, and nothing said so.
- **Cause:** A device's list of restrictions is signed, and only the newest authority's signature counted.
- **Rejected:** Taking an earlier authority's signature as it stands. A rotation is for a key that may be stolen, and nothing tells an honest old list from one made with that key.
  Its holder could revoke every device, forge the later decision that lifts a real removal, or forge a mild one that outranks it.
- **Fix:** Such a list is *hearsay*, and is held to what an administrator can undo in one command. It only takes access away, from devices that share a folder with its keeper, and a revocation counts as a removal from those folders.
  It is not stored as a decision, so it outranks nothing and is not signed anew, and any decision since the restore beats it. It counts for 90 days after a restore or a recovery, and never if its authority was replaced before the backup. The audit log names the keeper.
- **Cost:** Someone with such a key and an enrolled device can, once after a restore, remove or freeze that device's colleagues. Three new fields, in control format 3 and the gateway's call.
- **Left:** A restriction that was lifted later stays if every device that knows of the lifting missed the rotation too.
- **Tests:** `TestARemovalOutlastsARestoreThoughItsWitnessMissedARotation` in `test/backup`, and `hearsay_test.go` in `internal/meta/control`.
