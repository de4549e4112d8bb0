# What was done to an early conflict copy could land on the original

**Found by** a model testing [the fix for queued saves](118-a-queued-save-hid-a-colleagues-revision.md), which caused it.

**How it showed.** A device showed its queued save as a conflict copy. The colleague then saved the same bytes, so the servers merged the two. A move or an edit of the copy followed that save into the real file.

**Cause.** The device showed a copy, but left the decision to the servers, whose facts had changed by then.

**Fix.** The op says that it is shown as a copy, and under format 5 it does not merge. A save whose commit is already out cannot say so, and keeps its name until it is answered.

**Left.** If the colleague deletes the file meanwhile, the copy's save takes the name, and a later edit of the real file becomes the copy. Both are kept. It needs upgraded metadata servers.

**Cost.** A conflict copy with the winner's bytes, in that case.

**Test.** `TestASaveThatIsShownAsACopyBecomesOneThoughTheWinnerComesToEqualIt`.
