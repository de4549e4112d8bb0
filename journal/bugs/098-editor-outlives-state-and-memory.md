# An editor that outlived `/dev/shm` and the state overwrote a colleague

- **Who found it:** the developers, who had admitted it in the manual.
- **How it showed:** both were lost while an editor stayed open. Its next save replaced a colleague's revision, with no conflict copy.
- **Cause:** the device could not tell that it had ever run, so it took running programs never to have known a file.
- **Fix:** the client writes the machine's boot id in an attribute of the directory beneath its mount. Finding it there, with no records of this boot, is a loss of records. An editor's paths lead through that directory, whatever becomes of the state or the device's name.
- **What was rejected:** treating each first start as a loss gives conflict copies to every program that was running before Vouch was installed. The servers' last sighting of a device may be of this very run, and would cost a read at each connection.
- **What is left:** all three may be lost, or the directory's file system may have no attributes.
  Two cases that the README listed here are of another kind. An editor that outlived an old disk replaced that disk's unsent save, since it was no colleague's. It now counts as one if the notes of unsent work show that the state went back since the machine started (`TestAnEditorReplacesNoUnreadSaveThatAnOldDiskBringsBack`). And a slow save is not taken back across an upgrade from format 3 or older; since then the records have not changed.
- **Cost:** one attribute, which the mount hides. Enrolling again on the same mount point makes running programs stale until they read.
- **Tests:** `TestAnEditorOutlivesBothTheStateAndTheSharedMemory`, `TestAnEditorThatOutlivesTheStateAndTheMemoryOverwritesNothingUnread`.
