# A founder from before its cluster's growth leads alone (open)

**Found by** a model testing [the fix for grown clusters](002-grown-cluster-keeps-one-replica.md), after a first fix had closed the case of an old data disk.

**How it shows.** A cluster grew from one metadata server to three. After a power cut the founder starts first, with settings from before the growth. With no data it serves an empty cluster, and collection deletes every block.
With an old machine image it acknowledges saves, and erases them when the others return.

**Cause.** A sole voter learns of growth only from its own saved map or from a metadata peer. Block servers and gateways follow it although they hold a later map.

**Lead.** A block server or gateway that knows a later map should refuse that leader, and hand it the map. Not tried.

**The fix's other cost.** A sole server that does know of added servers waits for them after a restart, even if they have never run, and saves stop. The previous release went on. Undoing that would let an old disk overwrite
the grown group again, which is worse. A server should enter a sole voter's placement only once it has answered.

**Tests.** The two `founders-` scripts and `sole-server-that-restarts-waits-for-servers-never-started` in `test/issues`.
