# Repeated purge destroys what was moved out

- **Case:** A payroll is in the wrong folder at the backup. Ana moves it to the right one, and it is purged from the wrong one, which leaves hers alone. A restore repeats the purge, and so destroys the only copy that it had loaded, without a word. HOW=cp copies it.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `purgeAgain` asks neither `MayDrop`/`Recalled` nor anything about copies. 4 of 4. Control (`empty` for the purge) right. v6 wrong too.
- **Fix:** An order lists the copies that it leaves: current files with the very content of a revision that it destroys. It asks each folder for their first blocks, and reads the history only of those that have one. A repeated purge puts each lost copy's content in its own folder's history, as a deleted file that it names, and then purges. It keeps none that a later order destroyed.
- **Wrong at first:** The copy was made current, under its own ids. A second tester deleted, redacted or moved it after the purge, and the secret came back for good: `repeated-purge-publishes-a-copy-that-was-cleaned-up`.
- **Weighed:** Keeping the file in the wrong folder's history, as a drop does, gives the secret back to that folder. Listing hashes would keep a way to confirm a guess at the secret for good, so the order names the source by its revision's id.
- **Cost:** The search comes before the purge. It gives up past a million lookups, 64 folders that match or 10 s of a shard's silence, and the command then says so. If the copy's folder is newer than the backup, the load stops and names the file.
- **Wrong next:** With the content only in history, a copy that its author had evicted stayed away. A device now asks which blocks of its lost saves the servers have, and sends those saves again too. So only the author, who knows what became of the copy, makes it current. That costs one question for each 4,096 such blocks, after a restore or a recovery.
- **Test:** `TestAnOrderListsWholeCopiesAndSaysIfThereAreMore`, `TestAnEvictedSaveIsSentAgainIfItsBlocksSurvive`, and the scripts `repeated-purge-destroys-what-was-moved-out` and `repeated-purge-publishes-a-copy-that-was-cleaned-up`.
