# A metadata server took a corrupt file system for passing trouble

- **Found by:** A model reading the code against ext4's and xfs's errors.
- **Showed as:** With `EBADMSG` or `EUCLEAN` the server would retry for ever, and never rebuild from its peers.
- **Cause:** Three lists said which errors mean damage. The device's had five, the block server's two, and the metadata server's only `EIO`.
- **Fix:** One list, `disk.IsUnreadable`. The block server gains `EUCLEAN` by it.
- **Tests:** `TestOnlyAFileThatStaysUnreadableOnAWorkingDiskIsDamage`, `TestACorruptFileSystemIsNoPassingTrouble`.
