# An append left its writer behind

- **Who found it:** a tester, a model, in runs with power cuts.
- **How it showed:** a lone program wrote a file and appended to it. Its disk then dropped another file's writes, and each later save became a conflict copy.
- **Cause:** an append has no author, so its program's record kept the earlier content. After a rollback, a record of other content is taken for knowledge of a lost state.
- **Fix:** a program that knew what it appended to knows the result. One that did not learns nothing, so an append still brings no stale program up to date.
- **Test:** `TestAProgramsOwnAppendLeavesItCurrentOnAnOldDisk`.
