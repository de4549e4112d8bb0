# A save that rotted on a frozen device was reported only once it was thawed

**Found by** a model testing the alarms.

**How it showed.** `vouch scrub` found the damage, and `cluster status` raised no alarm for a lost save. A device is often frozen because it is suspected of just that.

**Cause.** Only an upload decided that a damaged save was lost, and a folder that the servers refuse uploads nothing.

**Fix.** While a folder's work is refused, for any reason, a damaged file's queued save is read as its upload would read it. If a block is neither sound here, nor on the servers, nor in an earlier queued save, the save goes to quarantine and is reported.

**Cost.** A save that turns out to be sound is read once a minute while its file counts as damaged.

**Tests.** `TestARottenSaveIsGivenUpWhileItsFolderRests` (`device/files`), `TestAFrozenDevicesLostSaveIsReported` (`test/e2e`).
