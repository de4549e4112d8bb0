# A device erased its own acknowledged files after a restore and `drop-history`

**Found by** a model testing the operator's tools. The manual admitted it for an absence of 90 days.

**How it showed.** A laptop was off during a restore. The administrator dropped the folder's history, as the manual says to. On its return the laptop deleted three files that only it held, with no quarantine.

**Cause.** The device's position was no longer retained, so the servers could neither confirm nor deny it. The device then called the histories different only if a living file contradicted it, and new files leave no such trace.

**Fix.** If the restore's number is not the one that the folder last confirmed, a position that cannot be confirmed counts as lost. The device sends its own work again, and quarantines colleagues'.

**Cost.** Such a device cannot tell a file that the backup missed from one that was deleted and expired after the restore. It brings back its own, and quarantines others'. That is the safe error. [Forks](recovery-brings-back-purged-files.md) have since narrowed it.

**Test.** `TestLostWorkIsSentAgainThoughThePositionHasExpired`.
