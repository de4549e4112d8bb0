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
| A deletion waited for an unrelated secret | A file counts only while it has the bytes, and a private one only under the same name |
| `mv` left the original if its parent had read an earlier revision | A rename whose copy has the same bytes stands |

**Fix.** Package `moving` stores a record as each copy is made, and lists it under the copy too. A refused rename ties what is then created at its destination. Otherwise a save is tied to a file of another folder
that was opened within the hour and has its bytes; by size until the hashes are known. Their directories are tied too, which finds links and empty files, and dates the start of the copying.
The sixth release's rows are a prefix of the new ones, and are listed under their copies once.

| Option | Why not |
|---|---|
| Store every save by its content | It cannot say which file was copied, so it misses a colleague's later edit |
| Tie only what one process both reads and writes | `rsync` and `tar \| tar` use two |
| Undo any deletion of a newer file in a directory that was copied from | A pipeline that archives its inputs could not delete their markers. So the directory itself must be going |

**Wrong first tries,** most of them found by a model that attacked the fix:

| Try | Fault | Now |
|---|---|---|
| A directory's tie outlasted its removal | What came back could not be deleted for an hour | It ends then |
| The origin was carried at every removal | It reset an edited copy's, so a stale editor overwrote a colleague | Once, and only to the same bytes |
| Only a reading tied a copy | A second copy, or one from the same card, kept nothing back | A deletion with no record also looks among the saves in memory |
| The mover could delete nothing uncopied | A file manager that had given a move up could never delete there | Only newer files come back, and once |
| An original waited for a copy that had moved on | Folders waited for each other, or the original went too soon | It waits for the next copy, and keeps no turn for a deleted one |
| One copied file guarded its directory | `rm -r` was undone for a file that had been read | Not unless the directory itself was copied |

**Cost.** Two rows in the index for each file copied between folders, for 90 days. A device with several folders keeps about 100 bytes of memory for each file opened in the last hour or two, and reads the index a few more times for each change.
Deleting a file that a colleague has changed within an hour of its being copied to another folder is undone once. So is removing its directory, for a colleague's newer file in it that nobody here has read.

**Open.** A file that goes to and fro twice before any copy arrives, with restarts between, can leave a spare `NAME (moving)`: 2 of 2,000 seeds of `TestRandomMovesToAndFroLoseNothingAndEnd`, which marks that.

**Tests.** `TestAMoveDeletesOnlyWhatItHasCopied` and those beside it.
