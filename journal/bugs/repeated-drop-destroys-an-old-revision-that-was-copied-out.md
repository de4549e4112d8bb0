# Repeated drop destroys an old revision that was copied out

- **Case:** Before a folder's history is dropped, Ana saves an old revision that she wants: `vouch cat -r ... > other-folder/file`. It is later evicted. A restore repeats the drop, which destroys the only copy that it had loaded, without a word. HOW=beside saves it in the same folder.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Beyond` guards only what was current at the parting, and `noteRecall` skips new files (`previous != nil || Origin != nil`), even in the same folder, where the shard sees the reuse.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/copies-before-orders/repeated-drop-destroys-an-old-revision-that-was-copied-out`.
