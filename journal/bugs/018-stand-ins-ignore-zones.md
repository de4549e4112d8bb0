# Stand-ins ignored zones

**Found by** a model testing the storage servers.

**How it showed.** With six servers in three zones and one dead, a third of the blocks ended in two zones.

**Cause.** The stand-in was the next server in a fixed order, whichever home it replaced.

**Fix.** `Layout.WritableWhile` puts first the stand-ins whose zone would otherwise have no copy. Gateways and repair both use it.

**Cost.** A gateway does not know that a server is full, so its stand-in may be in the wrong zone. Repair then makes a fourth copy, which stays until the home has room.
Letting one stand-in drop its copy because another has one was rejected: two that disagree about who is usable could each rely on the other.

**Test.** `TestAStandInIsFromTheZoneThatLacksACopy`.
