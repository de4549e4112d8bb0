# Two empty spares outvoted a server that was only down

**Found by** a model testing the operator's tools.

**How it showed.** Two settings directories, copied before their first start, ran with no data. `recover` founded an empty cluster, and the third server erased its disk to match.

**Cause.** A disk counted as lost only by a marker in the settings directory, which those copies lack.

**Fix.** The gate goes by what a log holds. One that is still at its genesis never counts as intact. If another log holds something, one that has never been in Raft counts as lost. For that to be true, a new group elects nobody until every founder has passed the gate. Without `recover` too, two such spares now stop the group, where they used to drop in silence what only they had held.

An override that cannot take effect used to wait for ever, and strike when the missing server came. It lapses after ten seconds, and the command exits 1.

**Failed first.** Without that wait, a few histories of 3,000 in the simulation stopped needlessly: one founder had answered its peers and not yet passed its own gate, when another lost its disk.

**Cost.** A cluster's first election comes a tick or two later.

**Test.** `TestSettingsThatNeverStartedCountAsLostDisks`.
