# After an old disk, an editor replaced a conflict copy that it had never read

- **Found by:** the independent check, at seed 9464. Its record was not kept, so that this was its cause is inferred. A seeded model of one editor a device, with disks put back, showed the same in 5 of 3,000 seeds.
- **Cause:** a save that has lost a race shows under its file's name for a moment, and a backup can catch that. Put back, the name holds this device's own content, and programs on one device never conflict.
  So an editor that had since read the winner was not stale. Its save followed the loser, and the servers put it on top of that copy.
  [An earlier fix](098-editor-outlives-state-and-memory.md) covered only saves that were still queued. This one had been answered.
- **Fix:** the table of what programs know records when the state went back. A program whose knowledge of a file is older than that, and of other content, is stale on it, whoever wrote it.
  Its save then follows what it did read, and the servers decide. The sign is either that the notes of unsent work are ahead of the index, or that `STATE/seen` is a copy or of an earlier run. The first alone misses a backup after which nothing was saved.
- **What failed:** a first test held the winner's download back, and passed without the fix: a file that goes back beside its copy is guarded already.
  And the notes stayed ahead of a rebuilt index until the next save, so each later start seemed a rollback, and gave one person conflicts. The index now takes their serial.
- **A second fault,** in 72 of those seeds: a stale save by rename was marked as replacing a colleague's unread, though its parent was its own program's last save. Such a save usually becomes a copy, where the mark has nobody to name. A stale save now carries none.
- **Not explained:** the same seed's mark on a save "on top of" a doubtful one. That is the wording of a late mark, which lands on the newest revision and not on its parent, so the check would object to a right one too.
- **Cost:** an editor that replaces a local save unread gets a conflict copy, once. One whose own unsent save went with the disk [seldom does](../fault-campaign.md#with-the-intake-in-front).
- **Left:** if `/dev/shm` is lost too, programs are stale only on colleagues' files and queued saves.
- **Tests:** `TestAnEditorDoesNotContinueAnothersConflictCopyOnAnOldDisk`, `TestAnEditorFollowsItsOwnSaveThatAnOldDiskLacksWithNoMark`, and `TestRandomSavesOnOldDisksReplaceOnlyWhatTheirEditorsKnew`, which passed 8,000 seeds.
- **Marked:** `TestAnEditorReplacesNoUnreadSaveThoughAnOldDiskAndAllThatProgramsKnewAreLost` shows what is left.

## A lost save stood for too much

A whole run under load failed the seeded test at seed 59, which then failed 17 of 160 runs, and 19 of 160 on the build before. An editor replaced its own device's later save, unread. History kept it.
Both causes were in [the rule that spares an editor a copy](../fault-campaign.md#with-the-intake-in-front) once its unsent save has gone with the disk. That takes each of the device's revisions, as they arrive, for something that the lost save was built on.

| Cause | Rule now | Seed 59 fails |
|---|---|---|
| Another editor read one of those revisions, and the next counted as no news to it either | A reading ends the standing in | 2 of 160 |
| The lost save had itself been made on an old disk, before the later revision came | Such a save stands for nothing | 0 of 360, with both. 4,000 seeds passed too |

- **Cost:** after a second rollback under the same running programs, an editor whose unsent save went gets one conflict copy.
- **Weighed:** noting with each unsent save how far its device had read the log. That is exact, but changes the notes' stored form.
- **Tests:** `TestARevisionThatHasBeenReadStandsInForNoLostSave`, `TestASaveThatWasMadeOnAnOldDiskAndLostWithItStandsForNoLaterOne`.
