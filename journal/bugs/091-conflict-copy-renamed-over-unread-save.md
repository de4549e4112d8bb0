# A conflict copy renamed over its file destroyed a later, unread revision

- **Who found it:** a model testing names and commands, and the checker of a model that recorded clients under load.
- **How it showed:** a merge tool read a file and its conflict copy, a colleague saved again, and the tool renamed the copy over the file. The new save was only in history.
- **Cause:** `judgePlacing` skipped the stale check for a conflict copy, taking the rename for a person's choice. The choice was over what they had seen.
- **Fix:** the exception is gone. `mv` and `conflicts resolve` never read the file, so they still replace it.
- **Cost:** a stale editor must reload before it, or its child, chooses the copy. The test that allowed that was the bug, and now reloads first.
- **Test:** `TestAConflictCopyReplacesOnlyWhatItsMoverHasRead`.
