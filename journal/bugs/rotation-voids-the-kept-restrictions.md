# A restore forgot a removal whose witnesses had missed a rotation

- **Found by:** A model testing the operator's tools.
- **Showed as:** Backup, `member remove`, the only other member shuts down, `authority rotate`, restore. The removed member read new files, and nothing said so.
- **Cause:** A device's list of restrictions is signed, and only the newest authority's signature counts.
- **Tried:** On paper, taking an earlier authority's signature. A rotation is for a key that may be stolen, and nothing tells an honest old list from one made with that key.
  Its holder could then revoke every device, or forge the later decision that lifts a real removal. Taking only restrictions, and only after a restore, still leaves the first.
- **Not fixed.** A metadata server now logs that it refused such a list. The manual has a backup follow each rotation.
- **Test:** `TestARemovalOutlastsARestoreThoughItsWitnessMissedARotation`, marked.
