# A purge in dropped history passed for a rollback

- **Showed as:** A laptop last heard of a purge, and the history was then dropped. It took the servers for rolled back, sent its old saves again, and raised the alarm.
- **Found by:** A tester (a model), with `purge-and-dropped-history-pass-for-a-rollback`.
- **Cause:** A position in dropped history is proved by its memo, and a purge's deletion was the one revision that had none.
- **Fix:** It has one, from format 7. An earlier purge is known by its id, which follows from its record, unless it was repeated.
- **Test:** `TestAPurgeThatHistoryHasDroppedIsNoSignOfARollback`, and that script.
