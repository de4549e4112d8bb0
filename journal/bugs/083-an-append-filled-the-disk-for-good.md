# A colleague's append filled the disk for good

**Found by** a model testing a device's integrity.

**How it showed.** With 83 MiB free, an append of 56 MiB left none, and deleting the file freed nothing. A revision that rewrote over half of a file was downloaded, thrown away and downloaded again for ever.

**Cause.** Each path guessed its own need. An edit took its bytes twice, beside the file and then in it; a download past half a file made a whole copy; neither kept a reserve or counted other downloads. An edit that was half copied in was finished before anything of its file could go.

**Fix.** `content/room.go` has the one estimate and the one rule, and downloads, copies into a new body, blocks kept for readers and copies to quarantine all ask it. On a crowded disk an edit is moved into its file a block at a time (`content/move.go`), so a local append needs its room once too. A removed body is dropped with its unfinished edits, also when nothing can be recorded, and `evict` goes on when the disk is full.

A model testing the client later filled the disk with an append of 5 MiB where 7.5 were free: moving needed a block of slack, and an edit of under a block was never moved. The step is now at most a quarter of what is free, down to 64 KiB, and a small edit moves too if it would take half of the free room.

**Tried, and left.** Counting an edit twice would have refused an append that fits. The first form of moving took a page for moved only if it was all zeros: a power cut can leave one half freed, which the test of every cut found. Moving is unsafe while an earlier edit of the file may be repeated, so it waits for that to be tidied.

**Cost.** One `statfs` for each large download or edit. An fsync for each 4 MiB of an edit on a crowded disk. A pinned file no longer takes the reserve. No stored form changed, but the previous release cannot finish an edit that a crash left half moved.

**Test.** `TestAnAppendThatJustFitsIsNeverInTwoPlacesWhole`, `TestADownloadAsksForTheRoomThatItTakes`, `TestAnAppendIsMovedIntoACrowdedFileWhereverThePowerGoes`, `TestRemovingAFileFreesAnEditThatCouldNotBeApplied` and `TestARevisionThatDoesNotFitIsNotFetchedUntilItDoes`.
