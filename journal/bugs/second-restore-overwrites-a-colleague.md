# A second restore, from a newer backup, let resent work overwrite a colleague's

**Found by** a model testing the operator's tools.

**How it showed.** Ben edited two files between backups 1 and 2. Backup 1 was restored, and Ana, who never saw his edits, changed one and deleted the other. Then backup 2 was restored. Her work was sent again and replaced his, with no conflict copy.

**Cause.** Any revision with an earlier position and time was taken for one that the work was built on. Ben's was earlier in both, but from a history that Ana never had.

**Fix.** A device already remembers the last colleague's revision under its work. If the servers have that, no later one by another device counts as seen.

That failed if the colleague's revision was lost as well, and when the new servers' clocks were behind. Making it a conflict copy always would spoil the usual single restore.
So each restore now [tells devices where the histories parted](recovery-brings-back-purged-files.md), and nothing from there on counts as seen.

**Cost.** One more question for each lost change of a file whose newest revision is a colleague's that the work was not built on.

**Tests.** `TestARestoreOfANewerBackupLetsNobodyOverwriteWhatOnlyThatHas`, and `resend_forks_test.go`.
