# Dropped history lets a deletion beat an unseen move

- **Case:** Ben keeps a report by renaming it. Ana, offline, deletes it under its old name and starts a new one there. Both files stand, unless the folder's history is dropped before she connects: Ben's file is then deleted on every member without a word.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: The deletion in a replacement has `SavedAfter` 0, so `meta/folder/moves.go` alone guards it. That needs the parent's entry, and `meta/folder/ops.go` (`subject`) gives no position for a dropped parent.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/dropped-histories/dropped-history-lets-a-deletion-beat-an-unseen-move`.
