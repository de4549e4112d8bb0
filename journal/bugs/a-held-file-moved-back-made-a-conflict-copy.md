# A held file that was moved away and back made a conflict copy

- **Who found it:** a model that tested the fix for rotated logs, which caused it.
- **How it showed:** a program removed `f`, made it anew and was killed. `mv f aside; mv aside f` then gave everyone a conflict copy of the last good revision.
- **Cause:** that revision stays with the old name, and steps aside for any file that is moved there, as in a swap.
- **Fix:** it stays beneath a new file that is held, as it does once the name has come back.
- **Test:** `TestAHeldFileThatIsMovedAwayAndBackMakesNoConflict`.
