# A restore brought back a freeze that had been lifted, and made a reader a writer

**Found by** a model testing [the fix that has devices hand restrictions back](030-restore-forgets-later-decisions.md), which caused it.

**How it showed.** After a backup, a device was frozen and thawed, or removed and added again. A colleague who had been away for the second step froze or removed it again after the restore. A member who had been removed and then added as a reader was a writer.

**Cause.** Only decisions that took something away were handed out. Nobody could contradict a stale list, and adding a reader took nothing away.

**Fix.** Every decision that follows a restriction travels too. The servers keep the latest that they are handed, even if it changes nothing, so the order in which devices connect does not matter.

**Rejected.** Applying the latest as it stands. A removed device could then let itself in with a list from before its removal. So the servers remember what they allowed before anything was handed back, and never go above it. An administrator's decision, or a new device under that name, ends that record.

**Left.** A stale restriction holds until a device that knows better connects. The device that it concerns is usually one. A thaw of a device that the backup has as frozen must be repeated.

**Cost.** One more kind of key in control format 3, which is not yet released.

**Tests.** `TestTheLastDecisionWinsInWhateverOrderDevicesHandThemBack`, `TestNothingIsHandedBackThatAnAdministratorHasSinceTaken`, and `TestAMemberWhoMissedLaterDecisionsBringsNoOldOnesBack` in `test/backup`.
