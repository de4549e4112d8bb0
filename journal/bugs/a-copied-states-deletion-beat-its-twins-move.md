# A copied state's deletion beat its twin's move

- **Case:** two machines run one device's state in turn. One moves a directory, and the other, not having seen that, deletes a file in it. The file went, in either order.
- **Cause:** the shard leaves out a device's own moves, since its queued deletions come after them. The mover likewise took the deletion for its own.
- **Fix:** an op says when its device knows of no change of its own to that path past its position in the log (`saw_own`). The shard then counts a move or a deletion in that name as anybody's. A mover that hears of a deletion in its name, for which it has no op, moves the file back as it would for a colleague's.
- **Rejected:** an id for each run of the client, since a queue outlasts a run. A sum of the path, since a move that gets a conflict name would then undo its own device's deletions.
- **Tests:** `TestADeletionNeverBeatsAMoveThatItHadNotSeen`, and its healthy twin `TestADeletionThatFollowsItsOwnDevicesMoveStands`.

## When both have moved

We played four pairs of changes in both orders, by a twin and by a colleague, learnt from the log, from a list of files and after the history had expired: 48 stories.
The file went in six. In each the twin's move came first, and the deletion followed an unsent move of its own above the file, so it could not say `saw_own`. History keeps the file.
A deletion that the mover learns from a list of files had been listed as open too, by reading. It did not show, and now has a test.

| Option | Result |
|---|---|
| The shard takes a move for a twin's if the next move in that name does not follow it | [Built](../twins-that-both-moved.patch). It keeps the file when both move the same directory, and not when one moves a directory above the other's. It would be a stored rule for half of the case, so it was not kept |
| Each op names the run of unbroken queue that it is in | Exact for twins, but a device's own deletion settles for 400 ms, in which its move can leave and the run end. That deletion would be undone. Not built |
| The deleter hears of its twin's move before it sends | No commit waits for the log today. Not built |

`TestADeletionSparesWhatItsTwinHasMovedThoughItFollowsAMoveOfItsOwn` is marked for both.
