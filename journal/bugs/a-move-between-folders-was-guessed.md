# A move between folders was guessed from memory

**Found by** five models, in twelve scripts.

**Cause.** Nothing was stored until the original was deleted. The deletion then looked in memory for any recent save of the same bytes.

| How it showed | Now |
|---|---|
| `mv`, or `cp` and `rm`, deleted what a colleague had added or edited meanwhile | A deletion that has no copy is undone |
| After a restart in mid-move, ignored files left, the original went while its copy was held, and the brake counted the move | The refused rename and each tie are in the index |
| Renaming a waiting copy, or discarding one that replaced an older save, let the original go | The record follows the copy's bytes, and arrival is the acknowledgment of an op made after the tie |
| After `cp` and `rm`, a new file at the name replaced the original | It steps aside, unless the deletion may be a step of a save |
| The copy had no mark, and an editor overwrote what a colleague had done in the other folder | The copy takes the mark and the origin |
| A queued file left though it was moved to an ignored place | It is taken back |
| A restore brought back an original whose copy had been purged, deleted or edited | The record ends then |
| A deletion waited for an unrelated secret | Equal bytes tie nothing without a reading of the original |
| `mv` left the original if its parent had read an earlier revision | A rename whose copy has the same bytes stands |

**Fix.** Package `moving` stores a record as each copy is made, and lists it under the copy too. A refused rename ties what is then created at its destination. Otherwise a save is tied to a file of another folder
that was opened within the hour and has its bytes; by size until the hashes are known. Their directories are tied too, which finds links and empty files, and dates the start of the copying.
The sixth release's rows are a prefix of the new ones, and are listed under their copies once.

| Option | Why not |
|---|---|
| Store every save by its content | It cannot say which file was copied, so it misses a colleague's later edit |
| Tie only what one process both reads and writes | `rsync` and `tar \| tar` use two |
| Undo any deletion of a newer file in a directory that was copied from | A pipeline that archives its inputs could not delete their markers. So the directory itself must be going |

**A wrong first try** kept a directory's tie after its removal, so what came back could not be deleted for an hour.

**Cost.** Two rows in the index for each file copied between folders, for 90 days. A device with several folders keeps about 100 bytes of memory for each file opened in the last hour or two, and reads the index a few more times for each change.
Deleting a file that a colleague has changed within an hour of its being copied to another folder is undone once.

**Tests.** `TestAMoveDeletesOnlyWhatItHasCopied` and those beside it.
