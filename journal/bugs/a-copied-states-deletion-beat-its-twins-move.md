# A copied state's deletion beat its twin's move

- **Case:** two machines run one device's state in turn. One moves a directory, and the other, not having seen that, deletes a file in it. The file went, in either order.
- **Cause:** the shard leaves out a device's own moves, since its queued deletions come after them. The mover likewise took the deletion for its own.
- **Fix:** an op says when its device knows of no change of its own to that path past its position in the log (`saw_own`). The shard then counts a move or a deletion in that name as anybody's. A mover that hears of a deletion in its name, for which it has no op, moves the file back as it would for a colleague's.
- **Rejected:** an id for each run of the client, since a queue outlasts a run. A sum of the path, since a move that gets a conflict name would then undo its own device's deletions.
- **Left:** a deletion beneath a directory that both twins have moved, and one that the mover learns from a snapshot. History keeps the file.
- **Tests:** `TestADeletionNeverBeatsAMoveThatItHadNotSeen`, and its healthy twin `TestADeletionThatFollowsItsOwnDevicesMoveStands`.
