# Going offline took away a file that was whole here

**Found by** models testing field use and the core under delay.

**How it showed.** After a colleague's `mv v2.mov final.mov`, a laptop that had both went offline with only the old cut. A small file that was opened between two revisions gave `EIO`, though one was whole on the disk.

**Cause.** The rename arrives as a write and a deletion, and the write's copy from local bytes queued behind real downloads. An open that had waited for its download was noted after that had ended, and nothing cleared the note.

**Fix.** Content that another file here holds is copied in a queue of its own, which runs offline, and its file does not go back meanwhile. An open of a revision that is whole is not noted.

A large file whose new revision a program had peeked at still gave `EIO` offline, with the last whole one only under `STATE/files`. Its name cannot go back: that would show an older revision after a newer one, and showing each program its own would do the same to a second `head`. So the last whole revision now shows beside it, for as long as the device is offline (`files/fallback.go`). A real entry was rejected, since recovery, the plain copies, the rules and a colleague's deletion of the directory would each have needed an exception. It is a read-only node with no entry, like one that sync has replaced. Deleting it hides it, and renaming it gives EXDEV, so `mv` copies.

**Left.** The name itself still gives `EIO`. A restart during the local copy of a rename loses it until the device connects.

**Cost.** One index lookup for each large download. A tool that copies the directory offline takes the extra file too.

**Test.** `TestGoingOfflineInMidDownload`, the three of `TestTheLastWholeRevision…`, `TestAFileThatAColleagueRenamedOverAnotherIsHereOffline` and `TestAFileThatWasOpenedBetweenTwoRevisionsIsHereOffline`.
