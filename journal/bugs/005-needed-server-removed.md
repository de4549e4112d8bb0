# `server remove --dead` took servers that a stopped group needed

**Found by** a model testing the storage servers, and one testing the operator's tools.

**How it showed.** With two of a shard's three servers down, both removals exited 0. The servers were then refused for good, and the shard never ran again.

**Cause.** The check asked each group's leader, and such a group has none.

**Fix.** Every group of the map is judged. With a leader, a majority that follows it must remain. With none, no server that any replica names as a voter may go: it may be needed for the majority, for the restart gate, or for the only copy of a commit. A group that nobody reports refuses every removal of a metadata server. The check allows three seconds for an election. Removing another kind of server no longer depends on the shards.

A cluster that has already lost servers this way gets them back with `server add` under the same names, with their disks.

**Cost.** A refusal takes three seconds. A group that waits for a dead server must be recovered before that is removed.

**Test.** `TestAServerThatAGroupMayNeedIsNotRemoved`.
