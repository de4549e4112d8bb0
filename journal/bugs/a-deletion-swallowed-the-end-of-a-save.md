# A deletion swallowed the end of a save

- **Who found it:** the independent check, with seed 9472. It needs no fault.
- **How it showed:** a writer was slow, so its temporary file was committed. It renamed that to a new name, which another program deleted within 400 ms. The save was in history only under the temporary name.
- **Cause:** a move settles before it is sent, and a deletion replaces whatever is settling.
- **Fix:** a move from a temporary name to an ordinary one ends a save, so it is sent before the deletion.
- **What was rejected:** sending every such move. That of a backup, which is then deleted, would show the gap in a save.
- **Cost:** one more revision, in that case.
- **Test:** `TestASlowSaveByRenameIsInItsNamesHistoryThoughThatIsDeletedAtOnce`, which failed before.
