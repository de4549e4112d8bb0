# Rolled-back disks lost commits in silence, and a new folder took a lost one's id

**Found by** a model reading the manual's limits. A model testing the operator's tools showed the second part with `recover`: a new folder's members received a lost folder's files.

**Cause.** A folder's id was a count, and servers that go back count again.

**Fix.** From control format 3 the id is drawn from a hash of the command. The control group also notices that it [has lost a map](recover-loses-keys.md), logs that, and has every device check its folders.

**Cost.** Control format 3. Ids no longer show the order in which folders were made.

**Test.** `TestAFolderNeverTakesTheIDOfOneThatWasLost`.

## The silence

If the third server has the commits, the restart gate gets them from it. If only the two rolled-back disks had them, no metadata server has a trace, and collection went on to delete their blocks.

**Fix.** Each leader draws a *reign*, which its commands carry, and a group stores the last index of every reign. A reign and an index are a *mark*, which no other history has.
Block servers and gateways ask for each group's mark every second, and block servers keep it in their data directory. A gateway also gets one with each commit. A client shows its mark on each connection to a leader, before any other call.
A leader that lacks it, after a quorum has confirmed its state, closes its gate. The next leader does the same, and the group then waits for `cluster recover`. A recovery or a restore excuses earlier marks.

A delete carries the collector's mark, and a block server has the shard confirm that and its own. So neither an administrator's `gc`, which has seen nothing, nor a collector that was paused, acts for a wrong history.

**Rejected.** Raft's term and index as the mark: the rolled-back group uses the same ones again, and passes the lost index with its first elections. A command that opens each reign: the entries before it would count for the old one.

**Undone.** Gateways first stored their marks too. A cold backup of every metadata and block server, which the last release served, then stopped the cluster, since nobody backs up a gateway.
A script that had passed showed it. With the blocks gone back as well, the stop protected nothing. Test: `cold-backup-is-served` in `test/issues`.

**Left.** If the witnesses go back too, or all lose power within two seconds of the first lost commit, only devices can tell. They send their own work again, and [raise an alarm](every-server-rolled-back.md).
A stopped group has already held elections, so putting the newer disks back after that lost their commits, which was [a bug of its own](servers-gave-up-good-disks.md).

**Cost.** One more key written by each command, and about 30 bytes kept for each election. A call for each group and witness every second, and one round trip after a change of leader.
A block server that cannot reach the metadata deletes nothing. Rolling the metadata back on purpose now needs `cluster recover`.

**Tests.** `TestTwoDisksRolledBackTogetherLoseNothingInSilence`, which moved from `meta/replica` since the witnesses are outside it; `TestOneDiskRolledBackStopsNothing`; `TestADeleteFromAnotherHistoryIsRefused`; `two-disks-rolled-back-are-noticed` in `test/issues`.
