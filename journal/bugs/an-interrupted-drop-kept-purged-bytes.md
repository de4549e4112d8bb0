# An interrupted drop kept purged bytes

**Found by** a tester, a model, reading 230fa2ef.

**How it showed.** `backups drop` was interrupted after it had removed the old manifest. The next one exited 0, and the purged file stayed in a pack for good.

**Cause.** Which folders to erase was worked out from the manifests about to go, and kept in memory.

**Fix.** Every drop erases for every purge, until a note says that this was finished with no backup left from before it. Losing the note only repeats work.
A note of what is still to do was not taken: notes are not synced, so a crash could lose it. Erasing always was not taken: it would rewrite that folder's packs at every drop for good.

**Cost.** While a backup from before a purge is kept, each drop rewrites the packs that have any spare block of that folder.

**Test.** `runbooks/interrupted-drop-keeps-purged-bytes-in-the-backups`.
