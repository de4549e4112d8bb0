# A repeated purge took a save that raced it

- **Showed as:** Nothing yet. A save that was committed between a repeated purge's look at the file and its command would be destroyed with it.
- **Found by:** A tester (a model), from reading `cluster/repetition.go`.
- **Cause:** The administrator's process looked for later work, and the shard then purged without condition.
- **Fix:** The command carries the folder's position at the look, and the shard leaves a file that has a later revision. The process then looks again, so a mere rename does not stop it.
- **Weighed:** Locking the file would turn the racing save into a conflict copy, but fails where someone holds the lock.
- **Cost:** Shards take format 7. Until all of a shard's servers are upgraded, the position is ignored.
- **Test:** `TestABoundedPurgeLeavesAFileThatWasSavedSinceItLooked`.
