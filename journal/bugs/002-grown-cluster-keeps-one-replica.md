# A cluster that grew kept one replica of its metadata

**Found by** a model testing the storage servers, and one testing the operator's tools.

**How it showed.** Two metadata servers were added to a cluster founded with one. Shards were moved to them, not copied, `cluster status` exited 0, and replacing one disk lost files.

**Cause.** Every reassignment kept the control group's present size, so the founding size was final. Health never counted voters.

**Fix.** From control format 3 a group has `min(3, active servers)` replicas, and never goes below three once there. Below three it may shrink, or a mistyped `server add` could not be undone. The control group's leader proposes the same for a map that an earlier release left short, so the upgrade mends it. `thin_groups` reports any group with fewer than three voters.

A group that grows has a twin of the fault: its founder's old or spare disk names only itself, so the restart gate had nobody to ask. A sole voter now listens for a second first.

**Cost.** Control format 3. A cluster of one or two metadata servers is never called healthy, and one of one starts a second later.

**Tests.** `TestGroupsGainReplicasAsServersAreAdded`, `TestAClusterThatGrewUnderAnEarlierFormatGainsReplicas`, `TestJudge`.

## What a tester then broke

**The founder's old or spare disk erased the two good ones.** Started a few seconds before them, it led alone, answered their later term by winning a later one, and overwrote them. Listening for a second was no proof.

- A sole voter now waits for every server that its map gives the group, and for any that has called it.
- A group that gains its second voter moves on to a later *span* of terms. What a log from an earlier span says of membership is ignored, and a sole voter that hears of a later span stops, and erases itself. It cannot keep its log, since the fork has used the same terms and indexes.

Settings from before the growth can still go on alone until the others start, since nothing tells them otherwise. Devices send again what was saved meanwhile. The cost: a cluster's only metadata server, restarted after others were added, waits for those to start. Tests: `TestAFounderThatWentOnAloneYieldsToItsGrownGroup`, `TestASoleVoterWaitsForTheServersThatItsMapNames`.

**The upgrade of such a cluster stalled.** A server's settings named only the founder, which no longer held the control group, so after a restart nobody could be asked for the map. The client now also asks the metadata servers that its credentials remember.
