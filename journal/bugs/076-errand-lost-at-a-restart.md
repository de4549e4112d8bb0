# A journal on its way to quarantine vanished at a restart

**Found by** a model testing the client's bytes and its disk.

**How it showed.** `vouch discard` of a held database on a full disk took its log out of the folder, and could not copy it yet. After a restart its committed transactions were nowhere.

**Cause.** Only a draft's errand was in the index. A finished save's was in memory, while its body became garbage.

**Fix.** The errand is stored with a description of the save, and counts as a user of its version and body until the copy is durable.

**What else was considered.** Holding only the version, as a queued op does. The body was then freed in memory alone, and a restart left it on the disk.

**Cost.** One new field in the index.

**Tests.** `TestASaveOnItsWayToQuarantineOutlastsARestart`.
