# Only the deleting half of a rename was sent again

- **Found by:** A model testing the operator's tools.
- **How it showed:** After `mv take2 final` on files on demand, and a restore, `take2` was deleted for everyone and `final` kept its old content.
- **Cause:** That is a write and a deletion. The write was left out because its blocks were not on this disk, though the servers had them under the other name.
- **Fix:** Blocks also count as at hand if the servers have them in a file that this device's work replaces or deletes. So no resent deletion takes content that a write needed.
- **Cost:** Those files' hashes are in memory while the plan is made.
- **Test:** `TestARenameOfAFileOnDemandOverAnotherIsSentAgainWhole`.
