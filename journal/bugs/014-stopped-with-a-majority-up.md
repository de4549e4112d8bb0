# A shard stops with a majority up (fixed in part)

**Found by** a model reading the journal's limits.

**How it shows.** A metadata server restarts while another is down, and their shards wait for the one that is down. Rot on two servers stopped every shard, even if it struck different ones.

**Why the first is left.** The restarted server cannot tell that its disk is current. If it was rolled back, the only copy of a commit may be on the server that is down, and going on would lose it. A mark beside the settings proves nothing, since by default those share the disk, and a machine's snapshot takes both back. A peer that has stayed up could vouch for it only if it had seen every commit, which it cannot know unless it led. So any way on trades a right answer for availability. `cluster recover` makes that trade when an administrator asks.

No rule can do better. Take servers A, B and C, and two runs. In the first, C dies and B restarts with its disk. In the second, A is cut off, B and C commit a save, C dies, and B restarts from a copy made before that.
A and B have the same disks and messages in both, whatever they noted at a clean stop, and in the second going on loses an acknowledged save to one bad disk. [Witnesses](012-rolled-back-disks.md) do not close the gap:
the gateway that acknowledged the save may be down too, and the others hear of it up to a second later. They could only if each commit waited for their disks as well.

**The second, fixed for running servers.** The gate needs a voter's term and the end of its log, not its data, and a server that finds rot as it runs still has both in memory. It now reports them beside its empty disk.
If most disks are lost, the gate judges the reports again with those in their place. It goes on only if that is conclusive, names the same members, and asks for no more log than really exists.
Otherwise it stops as before, and `cluster recover` is unchanged. A replica that had not passed its own gate remembers nothing, since its disk may have been an old one.

**Rejected.** Copying the readable groups out of the damaged database: tables mix groups, so little may be readable, and a copy that had grown stale would pass for a good disk.
Reporting the remembered position as the replica's own: that floor may exist nowhere, and a recovery would wait for it.

**Left.** Rot that both meet as they start, a restart of one before it is rebuilt, or a third server that trails them. In the last case commits may really be missing.

**Cost.** A new field in the gate's reports, which the last release ignores.

**Tests.** `TestAMajorityGoesOnAfterARestartWhileAServerIsDown` is marked as known to fail. `TestTwoServersThatFindRotTogetherAreRebuiltByTheThird` has real stores.
`TestTwoServersThatFindRotTogetherLoseNothingAndOftenGoOn` simulates pairs of rot among other faults: a history gets over about 2.8 of its 5 pairs, and 0.2 without the fix. `TestAMemoryMustSayWhereItsLogEnded` shows that it would notice a loss.
10,000 such histories lost nothing. With real processes and the same two servers rotten, the cluster stopped in 3 runs of 4 before, and in none of 4 after.
