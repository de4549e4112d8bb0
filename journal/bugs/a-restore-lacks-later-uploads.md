# A restore lacked later uploads

**How it showed.** After a backup, an upload from a browser and a restore, the file left the folder, and members' quarantines had it.

**Cause.** Only authors send their work again, and neither a browser nor the front keeps any.

| Option | Cost |
|---|---|
| The front keeps uploads until the next backup | State on the front, which may be lost with the servers |
| Members record a login's work as their own, at the same row | An on-demand member would count as having evicted its own save, and so leave out its later deletions. A reader would queue what it cannot send |
| Members relay all that a login did | [Relayed moves](030-restore-undoes-rewinds-and-moves.md) were worse than their absence |
| **Members note a login's last upload to each file, and at a restore the writers that have it whole add it to their own work** | Chosen. About 150 bytes for each upload in each member's index, for 90 days |

The ops' ids follow from the lost revision's, so all members' sendings are one. A member that has also moved the file uses an id of its own, or another's sending would pass for its move.
A member that saw only an earlier upload makes a conflict copy at worst.

**What stays.** The revision bears the member's name. A browser's renames and deletions are [an absent author's](../limits-of-going-back.md#an-author-is-absent-after-a-restore). An upload that no writer had fetched is lost with the servers, and its uploader is not told.

**Tests.** `resent_uploads_test.go` in `internal/device/files`, and `TestAnUploadAfterABackupOutlastsItsRestore`.
