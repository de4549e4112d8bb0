# A shard stops with a majority up (open)

**Found by** a model reading the journal's limits.

**How it shows.** A metadata server restarts while another is down, and their shards wait for the one that is down. Rot on two servers stops every shard, even if it struck different ones.

**Why the first is left.** The restarted server cannot tell that its disk is current. If it was rolled back, the only copy of a commit may be on the server that is down, and going on would lose it. A mark beside the settings proves nothing, since by default those share the disk, and a machine's snapshot takes both back. A peer that has stayed up could vouch for it only if it had seen every commit, which it cannot know unless it led. So any way on trades a right answer for availability. `cluster recover` makes that trade when an administrator asks.

**Why the second is left.** All groups share one database, whose tables mix them, so damage cannot be laid to one group without a new store. That was not attempted.

**Test.** `TestAMajorityGoesOnAfterARestartWhileAServerIsDown`, marked as known to fail.
