# Unanswered move brings back a deleted tree

- **Case:** An op that is sent twice takes effect once, and a cut never costs a right answer. A laptop renames a directory. The servers apply that, but the laptop goes offline before it hears so. A colleague sees the new name, and later deletes the tree; an administrator drops the history to free the room. When the laptop returns it takes the deletion for one that had not seen its move, and uploads the whole tree again. That needs the snapshot to beat the repeated commit, so the script runs it in 12 folders. HOW=empty has the administrator empty the folder instead.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `isMoving` (`internal/device/files/missed.go`) takes a move that it has not met in the log for one that follows the deletion. A snapshot has no log, so `moveIfCarried` queues a move of every file, and `sendMoved` sends each whole. It is right only if the repeated commit is answered before the snapshot.
- **Fix:** if history has expired past the device's position, a snapshot's deletions wait up to 5 s for the answers to queued moves of directories. A move that lies in the expired stretch carries nothing.
- **Rejected:** counting every move that is answered before the snapshot. An offline move that is sent just then must still keep its files.
- **Tests:** `TestAMoveOutlastsADroppedDeletionOnlyIfThatCameFirst`, `issues/dropped-histories/unanswered-move-brings-back-a-deleted-tree`.
