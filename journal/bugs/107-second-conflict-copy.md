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
