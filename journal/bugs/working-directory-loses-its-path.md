# A colleague's move can briefly fail `getcwd` (a [limit](../limits-of-order.md))

- **Who found it:** the developers, who had admitted it.
- **How it shows:** if any program asks for a directory's old name just as a colleague's move arrives, those inside it have no path until the client has looked up the new one.
- **Cause:** the kernel drops a cached name once it is told that the name is gone, and has no notice that moves one.
- **What failed:** holding that answer back for 300 ms, so that the client's lookup could come first. The gap showed in three runs of three, as before.
- **What was rejected:** answering that the old name is still there until then. A marker that was saved after the move would show beside the old tree, which breaks the promise of order for a wider set of programs.
- **Test:** `TestAWorkingDirectoryKeepsItsPathWhileItsOldOneIsAskedFor`, marked.

Fresh seed 8332 of the independent check met `ESTALE` on an open beneath directories that colleagues had just moved. By reading, that is the same gap. The kernel moves a cached directory at the first lookup of its new name,
but only if it can lock the old parent at once, and it repeats an open just once. The client answers that lookup rightly and never hears of the failure. It was not reproduced.
