# Restoring an older backup and then a newer one left stale files and needless conflict copies

**Found by** a model testing [the fix that records forks](recovery-brings-back-purged-files.md), which caused it.

**How it showed.** After the second restore a file had the newer backup's content, and its latest was in a conflict copy. Moves and deletions were dropped. Of 300 seeded stories with one author, 201 ended wrong.

**Cause.** A device compared the servers' history only with the one that it was leaving. Those part at the older backup, so everything between the two backups counted as unseen, its own work included.

**Fix.** A device remembers how far it had followed each history that it abandons, and counts that much as seen if the history returns.
Seen is not always built on: a colleague's content may have been lost and never sent again, and an edit made meanwhile must not replace it. So the device also remembers, for each file, the contents that a restore took and nobody brought back. Such a file keeps the old rule.

**Rejected.** Matching the ids of resent ops, and trusting the device's own revisions. That misses any colleague who saved twice.

**Left.** If the first restore left a folder's log with nothing new, a device just follows the newer backup's log. A file that was made before that backup and deleted after it then comes back. That was 3 of the 300 stories. `TestADeletionOutlastsARestoreThatLeftNothingToSendAndThenANewerOne` shows it.

**Left too.** If the newer backup is restored while the work for the older is still queued, those ops meet the newer one as offline work would. 30 of 40 seeded stories ended with conflict copies or wrong names, and so did 1 of 40 from a newer to an older. None of 450 lost content.
Making the device take a snapshot did not help: the first plan has already replaced what it knew of the lost history, so a second cannot be made. That would need both kept until the queue drains. `TestAnEditThatWaitsToBeSentAgainFollowsANewerBackup` shows it.

**Cost.** Two small tables in the index, and one more lookup for each revision in a folder that has ever been restored.

**Tests.** The three in `resend_forks_test.go` from `TestWorkIsSentAgainAfterARestoreFromAnOlderBackupAndThenANewer` on.
