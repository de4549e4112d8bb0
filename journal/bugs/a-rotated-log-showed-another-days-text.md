# A rotated log showed another day's text

- **Who found it:** a model that tested the device's core.
- **How it showed:** a log was renamed, begun anew, and renamed again while still open. Colleagues had Monday's text under Tuesday's name.
- **Cause:** history follows the name, so the new file's entry still held the old file's last save, and the move published that.
- **Fix:** a draft records that its inode was made for it. A move then parts it from that history, and its new name shows nothing until it is finished.
- **Test:** `TestANewFileThatMovesInMidSaveTakesNoOthersContentAlong`.
