# A sole metadata server waited for servers that had never run

**Found by** a model testing [the fix for grown clusters](002-grown-cluster-keeps-one-replica.md), which caused it.

**How it showed.** After `server add` for two machines that were not set up yet, the only metadata server was restarted, and saves stopped.

**Cause.** A sole voter waits for every server that the map gives its group, since its disk may be from before they joined. The map gave them groups as soon as they were added.

**Fix.** While groups have fewer than three replicas, an added metadata server is *awaited*, and gets none until it has answered the control group's leader. If every other server is drained, it gets them at once.

**Rejected.** Not waiting, now that there are [witnesses](012-rolled-back-disks.md): the server would lead a fork until one of them spoke, although it could have known.

**Cost.** An added server joins up to a second later.

**Tests.** `TestASoleServerKeepsItsGroupsUntilAnAddedOneHasAnswered`, and `sole-server-that-restarts-waits-for-servers-never-started` in `test/issues`. `TestGroupsGainReplicasAsServersAreAdded` now has its servers answer.
