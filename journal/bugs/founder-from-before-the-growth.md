# A founder from before its cluster's growth led alone

**Found by** a model testing [the fix for grown clusters](002-grown-cluster-keeps-one-replica.md), after a first fix had closed the case of an old data disk.

**How it showed.** A cluster grew from one metadata server to three. After a power cut the founder starts first, with settings from before the growth. With no data it serves an empty cluster, and collection deletes every block.
With an old machine image it acknowledges saves, and erases them when the others return.

**Cause.** A sole voter learns of growth only from its own saved map or from a metadata peer. Block servers and gateways follow it although they hold a later map.

**Fix.** Block servers and gateways are witnesses, as for [disks that are rolled back together](012-rolled-back-disks.md). The founder lacks their marks, so it stops and names the servers that it waits for.
When those start, it yields as before. A control group that has never had a folder counts as an empty disk, so `cluster recover` cannot make it outvote them.

A witness with no mark of its own may take one from the fork before another stops it. That must not stop the real group later, so a mark from an earlier span of terms is excused.

**Rejected.** Handing the founder the later map: it would take that for a map that it had lost, and commit a still later one from the fork. Asking the block servers in the restart gate: metadata could then never start without them,
and any time limit would leave the same hole.

**With no witness running,** the founder still acknowledged an administrator's change, and lost it when it yielded. A save cannot do that, since it needs block servers.
So now neither can a change: a sole voter refuses administrators until a block server has shown it a mark that it has. Gateways do not count, since they keep none across a restart.
Making the administrator's directory the witness was rejected, because one that has not been used since the growth knows nothing.

Adding a block server is exempt, or a cluster that had lost them all could never get another. One with an empty disk vouched for any history, which was [a bug of its own](servers-gave-up-good-disks.md).

**Tests.** The two `founders-` scripts in `test/issues`, `TestASoleVoterChangesNothingUntilABlockServerHasVouchedForIt` and `TestAWitnessKeepsTheMarkOfTheHistoryThatGoesOn`.
