# With no metadata majority, reads hung and `status` was clean

**Who found it.** A model testing delivery.

**How it showed.** With two metadata servers dead, a file that had been whole on the device, an evicted one and `vouch log` all hung. The device said that it was connected.

**Cause.** A gateway with no lease answers Overloaded, so that devices stay, and a device waits out an overload for ever. An idle one was told nothing.

**Fix.** After 8 s without a lease a gateway tells its devices, which count as offline and say why, until the welcome that follows the lease's return. The refusals for no lease and for a shard
with no leader carry a reason, and a call gives up on those after 20 s. That time now runs from a call's first failure. It ran from its start, so one error failed a read that had waited 20 s on a slow link.

**What failed.** Closing the connections would have told earlier devices too, but has the whole fleet shaking hands for as long as the outage lasts. It was not built.

**Cost.** A field in the protocol. An earlier device takes it for advice to move, tries once, and stays.

**Tests.** `TestADeviceIsOfflineWhileItsGatewayServesNobody` (`gateway`), `TestACallOutlastsAnOverloadButNotTheLackOfALeader` (`device/syncer`).
