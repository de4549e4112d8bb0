# Dropped history lets a deletion beat an unseen move

- **Case:** Ben keeps a report by renaming it. Ana, offline, deletes it under its old name and starts a new one there. Both files stand, unless the folder's history is dropped before she connects: Ben's file is then deleted on every member without a word.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: The deletion in a replacement has `SavedAfter` 0, so `meta/folder/moves.go` alone guards it. That needs the parent's entry, and `meta/folder/ops.go` (`subject`) gives no position for a dropped parent.
- **Fix:** from shard format 7, a deletion is dropped if it names a place that its file has left, and its parent was there or is no longer kept.
- **Tests:** `TestADeletionOfAFormerNameIsDroppedWhoeverMovedItAndWhateverIsKept`, `issues/dropped-histories/dropped-history-lets-a-deletion-beat-an-unseen-move`.
