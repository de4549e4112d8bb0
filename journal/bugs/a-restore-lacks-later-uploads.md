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

**What stays.** The revision bears the member's name. A browser's renames and deletions are [an absent author's](../limits-of-going-back.md#an-author-is-absent-after-a-restore).

## An upload that no writer had fetched

Its only bytes are then on its author's own disk, who believes that they are safe. So the author must be asked, as a device is.

| Option | Cost |
|---|---|
| The browser keeps the bytes, and sends them unasked | A copy of every upload in a profile that no purge, wipe or revocation reaches, and that the browser may evict |
| Tell everyone that there was a restore | Nobody knows which of their uploads came after the backup. Kept as one line, for other browsers |
| **The browser keeps a receipt, and hands back those from before the last restore** | Chosen. Nothing is asked until the cluster's restore number changes, which every page carries |

A receipt is borne out by its revision, by the same bytes in its path's history, as when a member has sent them, or by a purge of its file. A lost one is asked about at each page, so it goes when a member returns with it.
Uploading again uses the browser's note of the lost upload as what it had read. So that replaces the backup's revision, and is a conflict copy of any later one.

Signing out clears the receipts, since they are names. A file that was both uploaded and purged in the lost time is asked for again. History that was dropped can make a replaced upload look lost.

**Tests.** `resent_uploads_test.go` in `internal/device/files`, `TestAnUploadAfterABackupOutlastsItsRestore`, and `webrestore_test.go` in `test/e2e`.
