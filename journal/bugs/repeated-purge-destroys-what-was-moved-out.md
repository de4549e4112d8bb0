# Repeated purge destroys what was moved out

- **Case:** A payroll is in the wrong folder at the backup. Ana moves it to the right one, and it is purged from the wrong one, which leaves hers alone. A restore repeats the purge, and so destroys the only copy that it had loaded, without a word. HOW=cp copies it.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `purgeAgain` asks neither `MayDrop`/`Recalled` nor anything about copies. 4 of 4. Control (`empty` for the purge) right. v6 wrong too.
- **Fix:** An order lists the copies that it leaves: current files with the very content of a revision that it destroys. It asks each folder for their first blocks, and reads the history only of those that have one. A repeated purge makes each lost copy again, in its own folder and under its own ids, and then purges. It makes none that a later order destroyed.
- **Weighed:** Keeping the file in the wrong folder's history, as a drop does, gives the secret back to that folder. Listing hashes would keep a way to confirm a guess at the secret for good, so the order names the source by its revision's id.
- **Cost:** The search comes before the purge. It gives up past a million lookups, 64 folders that match or 10 s of a shard's silence, and the command then says so. If the copy's folder is newer than the backup, the load stops and names the file.
- **Test:** `TestAnOrderListsWholeCopiesAndSaysIfThereAreMore`, and the script `repeated-purge-destroys-what-was-moved-out`.
