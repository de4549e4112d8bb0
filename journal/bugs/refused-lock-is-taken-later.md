# A lock that was refused was taken later

- **Found by:** A model checking a record of clients under faults.
- **How it showed:** After a cut of 2 s, `vouch lock` went through another gateway and said that a colleague had the lock. The colleague unlocked, the first copy of the request arrived, and the device held a lock that nobody knew of.
- **Cause:** [The rule for late copies](130-released-lock-comes-back.md) remembered each *device's* last release. A request that had met another's lock was not covered.
- **Fix:** It remembers each *file's* last release, by anyone. Outdating on any release in the folder was rejected, since a busy folder could starve a device.
- **Cost:** A device that has not yet heard of a file's release asks twice. `TestOthersReleasesDelayNoLock` demanded the opposite, so it now uses another file's lock.
- **Test:** `TestARefusedRequestThatComesAgainTakesNoLock` (meta/folder).
