# Ctrl-C on a synchronous writer published the stump

**Found by** a model testing a device's integrity.

**How it showed.** `dd oflag=dsync` was interrupted, and half a card image replaced the whole one.

**Cause.** The sync after each `O_DSYNC` write counted as the program's fsync, so any close was "fsync and close".

**Fix.** Such a write is durable, and a close after it survives a power cut, but it says nothing of an ending. Nor does any FSYNC through that handle, since the kernel sends those by itself for cached writes.

**Cost.** Such a save waits for its program's fate as an unsynced one does. No healthy one was held.

**Test.** "Ctrl-C in a synchronous dd" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
