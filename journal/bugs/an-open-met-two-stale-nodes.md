# An open met two stale nodes

- **Who found it:** the independent check's seed 8627, whose record was not kept. Both routes come from reading, and repeat in the simulated rig.
- **How it showed:** `ESTALE` from an open of a raced file.
- **Cause:** the kernel repeats an open once, so the node of its second lookup must stay openable. It did not if its bytes were still coming and the device went offline
  while the open waited for them, nor if it was a conflict copy that a queued save then continued.
- **Fix:** the second lookup itself waits for the first block, and so gives either a revision that can no longer go back, or the one that it went back to. A conflict copy lingers like any replaced file.
- **What was rejected:** letting the second open succeed without its bytes, which only turns the error into `EIO`. Letting every retired node linger: one whose draft was
  just set aside may still have the draft's size in the kernel, and a purged one must go.
- **Cost:** changes of names in that directory wait with such a lookup, for one block.
- **What is left:** those two, a file that is replaced during each of three fetches before the outage, and an open whose first `ESTALE` came from a directory, as in seed 8332.
- **Tests:** `TestASecondLookupGivesWhatCanBeReadIfTheDeviceGoesOffline` and `TestASecondLookupOfAConflictCopyOutlastsASaveThatContinuesIt`.
- **The directory's route, shown:** 650,000 opens beneath directories that a colleague kept moving, swapping or saving in gave no `ESTALE`. With a program here making and removing names in the old parent, 722 of 64,000 did.
  The kernel fails the lookup itself if it cannot lock that parent, and the client never hears of it. `TestAnOpenOutlastsAColleaguesMoveOutOfABusyDirectory` is marked.
