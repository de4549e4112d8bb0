# A released lock came back after a short cut

**Who found it.** A model checking a record of clients under faults.

**How it showed.** `lock` succeeded through a second gateway, and `unlock` followed. When the first path worked again, TCP delivered the first request, and colleagues were shut out for good.

**Cause.** A request for a lock had nothing to tell a late duplicate from a new one.

**Fix.** It names the version of the folder's locks that its device knew. The shard remembers the last release of each of eight devices, and one version for all the rest. A request from before its device's release
changes nothing, and is answered with the current version. A device that still wants the lock asks again with that; nobody is waiting for a duplicate's answer.

A folder's quota and its brake's threshold had the same hole: a late copy undid the next setting. Each now has an id, which the shard remembers as it does an op's.

**Cost.** Shard format 5, and new fields in the protocol. A round trip more when a device's copy of the locks is behind. An earlier device names no version, and is served as before.

**Tests.** `TestARequestThatComesAgainAfterItsReleaseTakesNoLock`, `TestReleasesOfOtherFilesDelayNoLock`, `TestALateCopyOfAQuotaDoesNotUndoTheNext`, `TestALateCopyOfAThresholdDoesNotUndoTheNext` and `TestFormatFourKeepsNoReleases` (`meta/folder`).
