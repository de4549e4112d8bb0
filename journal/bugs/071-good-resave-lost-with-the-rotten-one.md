# A good save was destroyed with the rotten one that it replaced

**Found by** a model testing the client's bytes and its disk.

**How it showed.** Offline, an unsent save rotted, and the person copied the file in again. On reconnecting the file vanished, and quarantine had only the rotten bytes.

**Cause.** Equal content made the second save a touch, with no op of its own. Giving up the first op then took the file away.

**Fix.** Before a lost op is unwound, an entry that holds the same content in another copy is queued again.

**What else was considered.** Pointing the queued op at the new copy when it is saved. That misses an op that is already being given up.

**Cost.** None.

**Tests.** `TestAGoodSaveOutlivesTheRottenOneThatItRepeats`.
