# What was done to an early conflict copy could land on the original

**Found by** a model testing [the fix for queued saves](118-a-queued-save-hid-a-colleagues-revision.md), which caused it.

**How it showed.** A device showed its queued save as a conflict copy. The colleague then saved the same bytes, so the servers merged the two. A move or an edit of the copy followed that save into the real file.

**Cause.** The device showed a copy, but left the decision to the servers, whose facts had changed by then.

**Fix.** The op says that it is shown as a copy, and under format 5 it does not merge. A save whose commit is already out cannot say so, and keeps its name until it is answered.

That left one case, which we took for harmless: the colleague deletes the file meanwhile, and the copy's save brought that same file back. A model testing the core showed that the ops queued for the two then landed on one file, so deleting or editing either destroyed the other.
Now a save that is shown as a new copy always becomes one, whatever has happened to its file. It needs upgraded metadata servers.

**Cost.** A conflict copy with the winner's bytes, or beside a file that is gone.

**Tests.** `TestASaveThatIsShownAsACopyBecomesOneThoughTheWinnerComesToEqualIt`, `TestASaveThatIsShownAsACopyStaysApartThoughTheWinnerIsDeleted`.
