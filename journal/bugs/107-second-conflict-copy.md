# An editor began a second conflict copy where the first should continue

- **Who found it:** the independent check, in about one run in four on a busy machine.
- **How it showed:** a save became a new conflict copy, though its editor's last save was the head of an older one. Nothing was lost.
- **Causes:**
  - A move-away save whose steps were over 400 ms apart moved the file, or the copy, to the backup's name. A seeded model of the check's editors failed 64 of 6,000 seeds on the released code with such gaps, and none of 4,000 without.
  - A save does not follow a file that was merely moved from its path. That rule also stopped a save whose predecessor had gone into a conflict copy: after a colleague's slow save, or while an adopted orphan still had its local name. A record of the check shows the first, with a device paused for 5 s. The second is inferred for another record.
  - A write in place to an orphan was not recorded as its program's save.
- **Fix:** [backups wait longer](105-slow-move-away-save.md). A save continues whenever its predecessor is in a conflict copy, or about to be. Each write to an orphan is recorded.
- **What failed:** four runs of the seeds that had shown it passed, since a seed does not fix timing. The model found the first cause, and three failing records the others. Accepting any conflict copy with the same bytes let a save follow a moved file, which a story of the check caught.
- **What is left:** the model fails 1 seed in 5,000, with a gap of over 5 s on the editor's own device. A save to a name that is absent here, and loses to a new file elsewhere, starts a copy of its own.
  A stale patch still gives the colleague's bytes with that patch: the revision that the program read is no longer on the device. The campaign's seeds 63000302 and 91001409 passed on the released code too, once each, so they were not traced.
- **Cost:** a search of the folder's conflict copies, at a stale save whose path has changed hands.
- **Tests:** `TestRandomSavesStartAConflictCopyOnlyIfTheirBaseWasReplaced`, `TestAnEditorContinuesTheCopyThatItsOpenFileBecame`, `TestAnEditorContinuesItsCopyAfterAColleaguesVerySlowSave`.

## An edit that raced a merge of equal files

A copy that merges into a moved file made every edit that had not seen the merge a conflict copy, since its author might count on the other name to stay.
An author who had seen the move, and did not make the copy, knows only one name. From shard format 5 that edit goes through, unless a directory above has ever moved (`TestAnEditThatRacesAMergeOfEqualFilesIsNoConflict`).

## A colleague's move between two local saves

A file that a colleague moves counts as theirs, for the sake of programs that know another by its new path. That made every program stale that had not read the very last local save.
Those that could replace the file before the move now still can (`TestAColleaguesMoveSetsNoProgramsOfOneDeviceAgainstEachOther`).

## Needless copies that are left

Of 38,000 fresh faults of `-only editors`, two gave one. Neither was fixed, and nothing is lost in them.

| Case | Cause, and why it stays |
|---|---|
| Seed 88000097 | An editor moves a file that another program has appended to over a backup on which it is stale. That looks like putting a backup back unread, which must leave it stale |
| Seed 89000264 | An editor's child appends while the name shows another program's stale save, and the editor's next patch is a copy. Not traced further |
| Seeds 63000302 and 91001409 | The first failed 1 run in 66, on a busy machine, and its story was not kept. The second failed none of 15 |
| A script that once ran `v=$(cat f)` | Its later `cp other f` makes the calls of one that hands `$v` to a tool |
| A hidden vim that saves within a second of a reload | With no second read for a backup, it makes the calls of one that has just backed the file up |
| A stale patch | The program opened the colleague's bytes, and the revision that it had read is no longer on the device. Fetching that would put the servers on the path of a write, and fails offline |

With pauses of 7 s in the place of 3, the model fails 5 seeds of 6,000. `TestSavesThatStallStartNoSecondConflictCopy` plays those, and `TestAnEditorContinuesItsCopyThoughItsNameIsAbsent` the absent name. Both are marked. One stalled save by itself makes no second copy.
