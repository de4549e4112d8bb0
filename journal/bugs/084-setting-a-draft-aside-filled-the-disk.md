# Setting a draft aside filled the disk

**Found by** a model testing a device's integrity.

**How it showed.** A torn edit of four bytes in a file larger than the free room was copied to quarantine each second, for ever. `vouch discard` of an append that had filled the disk left it full for good.

**Cause.** Only a draft that was never synced could be moved. Any other was copied whole, with no look at the room, and kept its file's bytes meanwhile.

**Fix.** A draft that does not fit is gathered in one of its own files and moved, as a fragment if it is an edit. 64 KiB are kept ahead for the description. A finished save that does not fit waits without writing.

**Cost.** On a crowded disk an edit's item holds only its changes, and cannot be restored in the file's place.

**Test.** `TestADraftThatCannotBeCopiedIsMovedAside`.
