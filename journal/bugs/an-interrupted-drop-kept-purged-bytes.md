# An interrupted drop kept purged bytes

**Found by** a tester, a model, reading 230fa2ef.

**How it showed.** `backups drop` was interrupted after it had removed the old manifest. The next one exited 0, and the purged file stayed in a pack for good.

**Cause.** Which folders to erase was worked out from the manifests about to go, and kept in memory.

**Fix.** Every drop erases for every folder that has had a purge, after it has reclaimed what is wholly spare.
It stops once an erasure has ended with every backup having the very same purges, and begins again before any backup with others is removed.

| Not taken | Why |
|---|---|
| A note of what is still to do | Notes are not synced, so a crash could lose it |
| A note of each purge that is done | My first fix. A tester repeated a purge after a rollback, and the old note skipped it |
| Erasing before reclaiming | Also in my first fix. It needs room for a whole pack, so on a full disk no drop ever freed anything |

**Cost.** Until then each drop rewrites the packs that have any spare block of such a folder, where other packs wait until a tenth is spare.

**Tests.** `TestAPurgeIsErasedForUntilEveryBackupHasItAndNoLonger`, and in `runbooks/`: `interrupted-drop-keeps-purged-bytes-in-the-backups`, `purge-repeated-after-a-rollback-stays-in-the-backups` and `drop-on-a-full-disk-frees-nothing-after-a-purge`.
