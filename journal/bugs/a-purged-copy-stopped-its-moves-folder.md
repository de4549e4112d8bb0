# A purged copy stopped the folder that it was moved from

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.
- **How it showed:** An offline device moved a file over one in another folder, which was then purged. The first folder sent nothing more until a restart, and `wait` could exit 0 while devices differed.
- **Cause:** The original's deletion is woken by a change to its copy's entry. The purge removed that entry while its op was in flight, so nothing was left to change.
- **Fix:** A purge wakes it, and so does the end of an op that has outlived its entry.
- **Wrong at first:** Waking it only at the purge. The op was still queued then, so the deletion waited again.
- **Test:** The script `purged-copy-of-a-move-stops-its-old-folder`.
