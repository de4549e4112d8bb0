# A server that a recovery left out forked a shard, or erased the others

**Found by** a model testing the storage servers.

**How it showed.** After `cluster recover`, the server that had been down was started. Either it kept different entries for good, and lost files whenever it led, or its stale log won and both others erased all that was saved since.

**Cause.** The recovered group went on in the highest *reported* term plus one. The silent server may have used that term, or later ones. Raft takes entries with one term and index for the same, and the later term for the better log.

**Fix.** An override begins an *era*: the upper 32 bits of the term, at least one more than any reported and at least the seconds since 2026. No earlier history has reached it, and of two recoveries that never met, the later wins. That also covers a replica that is already in Raft and only has its floor lowered.

The same mistake was in membership: the gate believed the one with the highest index, which could be from the history that was given up, and a server that it did not name erased itself. Reports from an earlier era now say nothing of membership.

**Rejected.** The next multiple of 2³² alone: two recoveries from different disks would pick the same.

**Cost.** After a recovery each entry's term takes eight bytes more. Older servers follow such terms, but do not begin them. A replica that forked under an earlier release cannot be told from a good one: empty the disk of a server that was once left out.

**Tests.** `TestALeftOutServerWithLaterTermsYieldsToTheRecoveredHistory`, `TestAMembershipThatARecoveryGaveUpRemovesNobody`.
