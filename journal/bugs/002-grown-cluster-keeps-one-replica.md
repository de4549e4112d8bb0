# A cluster that grew kept one replica of its metadata

**Found by** a model testing the storage servers, and one testing the operator's tools.

**How it showed.** Two metadata servers were added to a cluster founded with one. Shards were moved to them, not copied, `cluster status` exited 0, and replacing one disk lost files.

**Cause.** Every reassignment kept the control group's present size, so the founding size was final. Health never counted voters.

**Fix.** From control format 3 a group has `min(3, active servers)` replicas, and never goes below three once there. Below three it may shrink, or a mistyped `server add` could not be undone. The control group's leader proposes the same for a map that an earlier release left short, so the upgrade mends it. `thin_groups` reports any group with fewer than three voters.

A group that grows has a twin of the fault: its founder's old or spare disk names only itself, so the restart gate had nobody to ask. A sole voter now listens for a second first.

**Cost.** Control format 3. A cluster of one or two metadata servers is never called healthy, and one of one starts a second later.

**Tests.** `TestGroupsGainReplicasAsServersAreAdded`, `TestAClusterThatGrewUnderAnEarlierFormatGainsReplicas`, `TestJudge`.
