# A device missed a restore when an unanswered commit landed at its old position

**Found by** a model testing the operator's tools.

**How it showed.** The last commit before a disaster reached Cyd, but its author died before hearing the answer. After the restore the author sent it again, under its old id, and it got its old position.
Cyd's cursor then matched. She never resent her own acknowledged file and never received a colleague's, while `wait` exited 0.

**Cause.** One id at one position was taken as proof of the whole log. Ids are drawn by devices and survive the loss of the servers, so they cannot prove a history.

**Options.**
- Take a snapshot as diverged whenever the restore's number changes. It is the least code, but does nothing after `cluster recover` or rolled-back disks, which have no number, and it makes every device reread every folder.
- A running hash in each revision. It is exact, but no stored revision has one.
- The time of the commit, which every stored revision already has, and which the servers draw afresh in each history. Chosen.

**Fix.** A cursor carries its revision's time, and `Cursor.Matches` is the one comparison in shards, gateways and links (`safe.Position` on the device). Format 5 stores the time in a folder's head.
A snapshot also compares a revision's state, not only its id: a move that lands on unseen content has a derived id that is the same in both histories.

**What failed.** Comparing a snapshot's revisions by position and time. The index keeps only the id of a settled file, so every file of a device whose position had expired looked lost, and an old test caught it.
My first test of the move passed without the fix, since its two ids differed anyway.

**Cost.** Nine bytes in each cursor, and shard format 5. A cursor that an earlier release stored has no time, and is compared by id until its folder's next revision.

**Tests.** `TestARestoreIsNoticedThoughAnOpGetsItsOldPosition`, with and without a restore's number, and `TestAMoveThatIsSentAgainShowsTheContentThatItLandedOn`.
