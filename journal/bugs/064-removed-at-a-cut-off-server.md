# A removed administrator still got in at a cut-off server (fixed in part)

**Found by** a model reading the journal's limits.

**How it showed.** A block server that was cut off from the control group went on listing, serving and deleting blocks for an administrator who had since been removed. Metadata servers need a quorum for every read, and gateways have a lease.

**Cause.** A lease had been rejected because `cluster status` and `recover` must work without one. Only those calls need that.

**Fix.** A block server that has had no confirmed map for ten seconds answers nobody anything but its status.

For servers, a lease alone would stop saves in a partial cut. So a block server that reaches no metadata server tunnels to one through a gateway or another block server, which can neither read nor forge what passes.
It tells its peers that it is full, not that it is down, so that an outage of the metadata starts no sweeps.

**Cost.** `fsck`, `gc` and backups count such a server as unreachable. Repair pauses while the control group has no leader.

**The list of gateways.** One gateway could tell a device that all the others had been removed. The control group's leader now signs the list, and a device that has had a signed one takes no other.
Until then it takes a gateway's word, because devices may be upgraded first. The leader signs without waiting for its settings disk, since gateways' leases come by the same call.
An old signed list can be shown again, but shuts out nobody who joined later. It costs a signature for each gateway and version of the map, and a check for each welcome.

**Left.** An upgraded cluster admits holders of the old signing key until its first rotation, and no program can end that by itself. The release that gave every administrator that key recorded nothing of who they were,
so a thief and an administrator who has yet to run a command show the same things. Someone has to name those who stay, which is `authority rotate --keep`.

**Tests.** `TestAServerThatWouldNotHearOfARemovalTellsAdministratorsOnlyItsStatus`, which no longer reads as a gateway during the cut; `TestAServerThatWouldNotHearOfARemovalServesNoGateway`; `TestBlockServersThatReachNoMetadataServerGoThroughGateways`; `TestOnlyTheAuthorityCanTurnADeviceAgainstAGateway`.
