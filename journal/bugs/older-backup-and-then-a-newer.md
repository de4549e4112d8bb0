# Restoring an older backup and then a newer one left stale files and needless conflict copies

**Found by** a model testing [the fix that records forks](recovery-brings-back-purged-files.md), which caused it.

**How it showed.** After the second restore a file had the newer backup's content, and its latest was in a conflict copy. Moves and deletions were dropped. Of 300 seeded stories with one author, 201 ended wrong.

**Cause.** A device compared the servers' history only with the one that it was leaving. Those part at the older backup, so everything between the two backups counted as unseen, its own work included.

**Fix.** A device remembers how far it had followed each history that it abandons, and counts that much as seen if the history returns.
Seen is not always built on: a colleague's content may have been lost and never sent again, and an edit made meanwhile must not replace it. So the device also remembers, for each file, the contents that a restore took and nobody brought back. Such a file keeps the old rule.

**Rejected.** Matching the ids of resent ops, and trusting the device's own revisions. That misses any colleague who saved twice.

**Two cases outlasted that.** If the first restore left a folder's log with nothing new, the device's cursor was in the newer backup's log too, and a deleted file came back: 3 of the 300 stories.
And if the newer backup came while the work for the older was still queued, 30 of 40 stories ended with conflict copies or wrong names, since the first plan had replaced what a second needed. [Both are fixed](../sending-ops-again.md).

**Cost.** Two small tables in the index, and one more lookup for each revision in a folder that has ever been restored.

**Tests.** The three in `resend_forks_test.go` from `TestWorkIsSentAgainAfterARestoreFromAnOlderBackupAndThenANewer` on.
