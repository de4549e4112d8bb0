# An editor that outlives its disk conflicts with its own save (open)

- **Who found it:** the independent check, with the fresh seed 8501.
- **How it shows:** an editor saves without fsync, and the save is acknowledged. Within a second the device's disk fails and drops what was not synced, while the editor runs on. The client comes back offline, and the editor saves again. That becomes a conflict copy of its own last save. Nothing is lost.
- **Cause:** the index has forgotten the op, so the next one follows its parent. A power cut does not do this, since it ends the editor too.
- **What was rejected:** following the op that the editor is known to have saved. Offline the device cannot tell whether that left, and if it did not, the same copy results. Syncing the index before each commit puts an fsync into every save's way. Giving an op two parents changes the protocol.
- **Test:** `TestAnEditorFollowsItsOwnSaveThatTheDiskLostAfterItWasSent`, marked.
