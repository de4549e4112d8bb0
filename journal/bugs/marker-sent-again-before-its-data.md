# A marker was sent again before its data

- **Found by:** A model testing the operator's tools.
- **How it showed:** After a restore, `DONE` showed 13 s before the data that had been saved ahead of it and given a `chmod` afterwards.
- **Cause:** Files were sent in the order of their latest revisions of any kind, and all deletions went first.
- **Fix:** Content goes by the position at which it was written. A file's deletion keeps its turn, unless its name is needed.
- **Left:** Only a file's last state comes back, so data that was written again after its marker follows it. Going by its first write would put a status file that ends as "done" ahead of the work instead.
- **What it broke:** A marker that was made early and renamed into place after its data went first. Two ops would need the earlier name, which is not kept and may be taken. So a file takes its move's turn if only larger ones changed between its content and its move. At first any larger one was enough, and a model testing that showed renamed data behind its marker again.
- **Left too:** A marker of that kind that is no smaller than all that changed meanwhile, and a directory that is published by a rename, which shows before its contents.
- **Tests:** `TestWorkIsSentAgainInTheOrderInWhichItWasSaved`, `TestAMarkerThatWasMadeByARenameIsSentAgainAfterItsData`, `TestDataThatIsRenamedLaterIsSentAgainBeforeItsMarker`, and `TestADirectoryThatWasPublishedByARenameIsSentAgainAfterItsContents`, marked to fail.

**Left.** Each file is sent once, so its turn is a guess, and each of our two rules for it broke a case of the other. Today a marker that was renamed into place comes first if its data was renamed later, and so does a marker that is a directory.
Sending every step again would end the guessing. `TestARenamedMarkerIsSentAgainAfterDataThatWasRenamedLater` is marked.
