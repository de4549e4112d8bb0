# Discarding a held file also dropped its save that waited for room

**Found by** a model testing the client under a quota.

**How it showed.** `status` promised the last save, and `vouch discard f` went back to the one before it. The save was in quarantine.

**Cause.** One call discarded both what was held and what was queued.

**Fix.** If it names a held file, and the brake is off, it stops after the first. A directory, or a braked folder, still loses both.

**Cost.** Giving up both takes two calls.

**Test.** `TestDiscardingAHeldFileKeepsItsSaveThatWaitsForRoom`.
