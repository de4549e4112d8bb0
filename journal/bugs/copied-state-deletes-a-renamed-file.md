# A copy of a device's state deleted a file that the original had renamed

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** two machines had one device's state. One renamed a file, and the other, offline, deleted its old name. The file was deleted.
- **Cause:** the shard took a device to have seen every move made under its own name.
- **Fix:** from format 7 it goes by what the op says: a deletion whose parent and place are from before the move is dropped, whoever made that.
- **Tests:** `TestADeletionOfAFormerNameIsDroppedWhoeverMovedItAndWhateverIsKept`, `copied-state-deletes-the-others-renamed-file`.
