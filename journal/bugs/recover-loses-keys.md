# A recovery that lost new keys or a rotation stopped the cluster, or froze its trust

**Found by** a model testing the operator's tools.

**How it showed.** Servers drew new keys while one was down, and `recover` went on from that one's disk. A few changes later they counted as removed. With a lost rotation, no server took up any later map, so a removed administrator stayed in.

**Cause.** Keys live in the settings directory, which outlives the data, and the map that lists them lived only in the data.

**Fix.** Each metadata server saves the newest map beside its settings, and passes it to its peers as before. Whenever the control group's leader has seen a later map than the group stores, it commits that one, [with its versions skipped](010-lost-map-after-recover.md). That needs no `recover`, so it also notices disks that were rolled back past a change of the map.

**Rejected.** Listing the keys that the answering servers show: it would admit whoever answers, and misses servers that are down.

**Cost.** A file, `map`. If every settings directory that is used is older than a change, that change is lost, and a server that it added or rekeyed has to be added again.

**Test.** `TestARecoveryKeepsTheKeysThatServersUse`.
