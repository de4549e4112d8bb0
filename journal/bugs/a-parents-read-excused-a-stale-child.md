# A parent's reading excused a child whose save had been stale

- **Who found it:** the independent check, with the fresh seed 8209.
- **How it showed:** an editor whose own read had failed saved twice into its conflict copy. Its parent then read a colleague's later revision, and the editor's third save replaced that.
- **Cause:** a child's save was recorded only for the ancestor that it worked for, so the child never knew the file itself.
- **Fix:** a stale save is the child's own too. It stays stale until it reads the file.
- **What was rejected:** recording every save for the child. A helper that stays, and is handed what its parent has read again, would make conflict copies though none of its saves had failed.
  So a child whose only saves lost a race on the servers, unknown to the device at the time, still goes by its parent.
- **Cost:** such a helper makes conflict copies after one stale save, until it reads the file or ends.
- **Test:** `TestAChildWhoseSaveWasStaleStaysSoWhenItsParentReads`.
