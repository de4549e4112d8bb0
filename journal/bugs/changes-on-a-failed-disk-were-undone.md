# Changes on a failed disk were shown and then undone

**Found by** a model testing the device client.

**How it showed.** After ext4 turned read-only, `mv`, `rm`, `mkdir`, `chmod` and `ln -s` succeeded for as long as the client ran. A restart undid them without a word.

**Cause.** Only arrivals stopped when the index could not be written.

**Fix.** The mount refuses each change that only the index would hold, while its last sync has failed. A full disk still takes deletions.

**Tried, and left.** Changes in the moment before the first failed sync are still lost, as they are on a disk.

**Cost.** Such calls fail for up to a second after a disk is well again.

**Test.** `TestChangesAreRefusedWhileTheIndexCannotBeWritten`.
