# A marker was sent again before its data

- **Found by:** A model testing the operator's tools.
- **How it showed:** After a restore, `DONE` showed 13 s before the data that had been saved ahead of it and given a `chmod` afterwards.
- **Cause:** Files were sent in the order of their latest revisions of any kind, and all deletions went first.
- **Fix:** Content goes by the position at which it was written. A file's deletion keeps its turn, unless its name is needed.
- **Left:** Only a file's last state comes back, so data that was written again after its marker follows it. Going by its first write would put a status file that ends as "done" ahead of the work instead.
- **What it broke:** A marker that was made early and renamed into place after its data went first. Two ops would need the earlier name, which is not kept and may be taken. So a file takes its move's turn if only larger ones changed between its content and its move. At first any larger one was enough, and a model testing that showed renamed data behind its marker again.
- **Left too:** A marker of that kind that is no smaller than all that changed meanwhile, and a directory that is published by a rename, which shows before its contents.

## Both were renamed, or the marker was a directory

- **Found by:** A model testing the fixes. The rule for renamed markers caused the first.
- **Cause:** A renamed marker counted only at its early write, so data that was renamed later passed for a marker itself. And every directory went first.
- **Fix:** A smaller file's rename counts too. A renamed file no longer chooses between its two turns: it follows the larger files that changed meanwhile, as far as the first smaller one. Renamed files of one size do not stop each other, since parallel jobs' markers are like that.
  A new directory takes its turn, or is made just before the first thing that goes into it.
- **Rejected:** Letting a new directory stop a renamed file. A job makes directories between its status file and its data.
- **Left:** The turn is still a guess: a marker comes first if a smaller file changed between its own content and its data. Moves of older directories still go first, since that is what keeps them from making a cycle.
  Sending every step again would end the guessing, but needs every earlier name kept, and free.
- **Tried:** 1,020 more seeded stories of restores gave one failure, which is the same without this change.

Both rules guessed. Devices now [keep their ops](../sending-ops-again.md), and `TestLostOpsAreSentAgainAsTheyWere` has all of these cases.
