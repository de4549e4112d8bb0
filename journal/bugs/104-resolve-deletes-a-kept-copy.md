# `conflicts resolve` deleted a copy that was renamed to keep it

- **Who found it:** a model testing names and commands.
- **How it showed:** a copy renamed to `conflict-of-interest-bob.txt` stayed listed, and resolving its directory deleted it.
- **Cause:** the shard cleared the copy's mark at the rename, but devices never did, and went by the word in the name.
- **Fix:** devices take the mark from each revision. For entries that an earlier release left marked, the name must have the whole note, `(conflict from`.
- **Cost:** none.
- **Test:** `TestARenamedConflictCopyIsNoLongerOne`.
