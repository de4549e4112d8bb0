# The brake forgot across folders when a device reconnected

- **Found by:** The manual's own limits.
- **How it showed:** After a restart or a new main connection, a scrambler got a whole threshold in each further folder.
- **Cause:** The sum was carried only in the memories of the device and its gateway.
- **Fix:** A gateway asks the shards for the device's count in each of its folders, once for each state of its access, when it first sends four ops that could do harm or has done any. A device's own decision on a stop now counts as a change of access, so that no gateway keeps an ended stop. Storing the sum on the device was rejected: it is the device that is sick.
- **Cost:** One read for each of a device's folders, before its first such commit on a gateway, and at most a second's wait if a shard is down. Up to three ops can pass before that.
- **Tests:** `TestHarmAddsUpAcrossFoldersThroughARestart` (test/brake).
