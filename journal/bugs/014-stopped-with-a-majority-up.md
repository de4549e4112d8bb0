# A shard stops with a majority up (open)

**Found by** a model reading the journal's limits.

**How it shows.** A metadata server restarts while another is down, and their shards wait for the one that is down. Rot on two servers stops every shard, even if it struck different ones.

**Why the first is left.** The restarted server cannot tell that its disk is current. If it was rolled back, the only copy of a commit may be on the server that is down, and going on would lose it. A mark beside the settings proves nothing, since by default those share the disk, and a machine's snapshot takes both back. A peer that has stayed up could vouch for it only if it had seen every commit, which it cannot know unless it led. So any way on trades a right answer for availability. `cluster recover` makes that trade when an administrator asks.

No rule can do better. Take servers A, B and C, and two runs. In the first, C dies and B restarts with its disk. In the second, A is cut off, B and C commit a save, C dies, and B restarts from a copy made before that.
A and B have the same disks and messages in both, whatever they noted at a clean stop, and in the second going on loses an acknowledged save to one bad disk. [Witnesses](012-rolled-back-disks.md) do not close the gap:
the gateway that acknowledged the save may be down too, and the others hear of it up to a second later. They could only if each commit waited for their disks as well.

**Why the second is left.** All groups share one database, whose tables mix them, so damage cannot be laid to one group without a new store. That was not attempted.

**Test.** `TestAMajorityGoesOnAfterARestartWhileAServerIsDown`, marked as known to fail.
