# A stale editor overwrote a colleague after an aborted save by rename

- **Who found it:** a model that played random short programs against a colleague's save.
- **How it showed:** the editor moved the file to a backup, gave up, and moved it back. Its next save replaced the colleague's revision with no conflict copy.
- **Cause:** any file that a program put at a name counted as its own save, and so as known to it.
- **Fix:** moving or linking bytes is not reading them. A program that puts bytes that it neither read nor wrote where it is behind stays behind, and they count as the colleague's again.
- **What failed:** comparing the bytes with what they replace misses a name that is free just then. Guarding only the last rename let a detour through a third name launder them, so `Move` no longer upgrades the content that a record names.
- **Cost:** a stale program that moves an unrelated file over the name gets a conflict copy that its next save does not continue.
- **Tests:** `TestAnAbortedSaveLeavesAProgramStale`, and the seeded search `TestRandomPlaysDestroyNothingUnread`.
