# A block server took another cluster's disk, and collected its blocks

**Found by** models testing the storage servers and the operator's tools.

**How it showed.** A test cluster was started on a real one's data directories. No revision of its own named those blocks, so collection deleted them all.

**Cause.** A block store recorded no cluster.

**Fix.** The data directory has a label with the cluster's first authority, checked before the store is opened. The label has a checksum, since a rotten disk must still catch up unaided, and one that fails it counts as absent.

A label alone would leave every disk of the last release open to the same mistake until its first start. But repair already stores the last map that it worked under, with the servers' keys.
An unlabelled disk is adopted if that map shares a key with the present one, or with the servers that a restore lost, or has no keys. At first any cluster that had ever been restored adopted it, and a model testing the fix lost a stranger's disk that way.
Then only one that was not yet open did, which refused a kept disk that started later. The restore now carries the lost servers' keys.

A restored cluster shares the lost one's authority, and so still took its disks, which was [a bug of its own](servers-gave-up-good-disks.md).

**Cost.** One file of 64 bytes, which earlier releases ignore.

**Test.** `TestADiskServesOnlyItsOwnCluster`: labelled, unlabelled, and with a rotten label. `TestARestoredClusterTakesAnUnlabelledDiskOfTheLostOne`.
