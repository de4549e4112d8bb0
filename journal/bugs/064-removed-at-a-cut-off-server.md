# A removed administrator still got in at a cut-off server (fixed in part)

**Found by** a model reading the journal's limits.

**How it showed.** A block server that was cut off from the control group went on listing, serving and deleting blocks for an administrator who had since been removed. Metadata servers need a quorum for every read, and gateways have a lease.

**Cause.** A lease had been rejected because `cluster status` and `recover` must work without one. Only those calls need that.

**Fix.** A block server that has had no confirmed map for ten seconds answers an administrator nothing but its status.

**Cost.** `fsck`, `gc` and backups count such a server as unreachable.

**Left, and not attempted.** A removed gateway or block server still gets in at a cut-off block server: a lease there would stop saves in a partial cut. An upgraded cluster admits holders of the old signing key until its first rotation, since no record says whose keys are good. A gateway's list of the others is not signed.

**Test.** `TestAServerThatWouldNotHearOfARemovalTellsAdministratorsOnlyItsStatus`. `TestAServerThatWouldNotHearOfARemovalServesNoGateway` is marked as known to fail.
