# A healthy device was blamed for blocks that the servers had dropped

- **Found by:** A model testing the operator's tools.
- **How it showed:** A file on demand was renamed over another offline, and its history was then dropped. The device reported damage on its disk, and quarantined a file of zeros.
- **Cause:** An upload gave one reason for any block that it could not read.
- **Fix:** If none of the content was ever here, the save is undone with a notice, and no item or incident. If some was, the item's reason says that it was on demand.
- **Test:** `TestContentThatWasNeverHereIsNotCalledDamaged`.
