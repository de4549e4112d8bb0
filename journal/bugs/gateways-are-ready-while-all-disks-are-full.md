# Gateways are ready while every block disk is full (left so)

**Found by** a model following a tester's lead.

**How it shows.** With three of three disks full, saves queue and `cluster status` says why, but the gateway's `/ready` answers 200.

**Tried, and withdrawn.** Counting no full server among the two that a save needs. A full cluster's gateways still serve reads, and the deletions that make room.
A load balancer that follows `/ready` would have dropped all of them, and a rolling restart would have waited for ever.
