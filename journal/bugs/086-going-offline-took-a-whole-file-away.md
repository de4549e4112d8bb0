# Going offline took away a file that was whole here

**Found by** models testing field use and the core under delay.

**How it showed.** After a colleague's `mv v2.mov final.mov`, a laptop that had both went offline with only the old cut. A small file that was opened between two revisions gave `EIO`, though one was whole on the disk.

**Cause.** The rename arrives as a write and a deletion, and the write's copy from local bytes queued behind real downloads. An open that had waited for its download was noted after that had ended, and nothing cleared the note.

**Fix.** Content that another file here holds is copied in a queue of its own, which runs offline, and its file does not go back meanwhile. An open of a revision that is whole is not noted.

**Tried, and left.** A large file whose new revision a program has peeked at still gives `EIO` offline. Going back would show that program an older revision after a newer one. The last whole revision stays under `STATE/files`. A restart during the local copy also loses it until the device connects.

**Cost.** One index lookup for each large download.

**Test.** `TestAFileThatAColleagueRenamedOverAnotherIsHereOffline` and `TestAFileThatWasOpenedBetweenTwoRevisionsIsHereOffline`.
