# One metadata server's hung settings disk stopped every save

**Found by** a model checking a record of requests under faults. It was new with [the saved map](recover-loses-keys.md).

**How it showed.** With the control group's leader's settings on a frozen file system, `server add` got no answer and no save was acknowledged, while its `/ready` was 200. The same freeze on a follower stopped nothing.

**Cause.** The group wrote each new map to that disk as it applied it. A leader that applies nothing renews no gateway's lease, and its data disk was well, so it never stood aside.

**Fix.** A goroutine writes the newest map, and applying waits for it for half a second at most, once. A new signing key is written outside the lock that guards the one in use.
With the same freeze on each of three servers in turn, with and without their data on that disk, every save was acknowledged within 4 s on a crowded machine.

**Cost.** While its settings disk is slow, a server can act on a map that it has not saved. Its peers have saved it.

**Test.** `TestASettingsDiskThatHangsHoldsUpNoMap`.
