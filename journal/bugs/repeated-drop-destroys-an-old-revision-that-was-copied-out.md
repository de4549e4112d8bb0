# Repeated drop destroys an old revision that was copied out

- **Case:** Before a folder's history is dropped, Ana saves an old revision that she wants: `vouch cat -r ... > other-folder/file`. It is later evicted. A restore repeats the drop, which destroys the only copy that it had loaded, without a word. HOW=beside saves it in the same folder.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `Beyond` guards only what was current at the parting, and `noteRecall` skips new files (`previous != nil || Origin != nil`), even in the same folder, where the shard sees the reuse.
- **Fix:** A drop [lists the copies that it leaves](repeated-purge-destroys-what-was-moved-out.md), in its own folder too. Its repeat keeps the history, and says so, if the servers have lost one of them, or if the list is not whole.
- **Weighed:** Counting every new file with known blocks as a recall covers only the one folder. The audit of downloads misses a device that copies an old revision which it still has.
- **Cost:** A first drop reads the folder's history once more. With over 256 copies, or revisions times folders past a million, a repeat always keeps the history.
- **Test:** The script `repeated-drop-destroys-an-old-revision-that-was-copied-out`.
