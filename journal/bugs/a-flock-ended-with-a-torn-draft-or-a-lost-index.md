# A flock ended with a torn draft, or a lost index

- **Who found it:** a model that tested the device's core.
- **How it showed:** after a restart, a second job got the lock that the first still held, if the first had written its pid to the file, or the index was lost.
- **Cause:** a lock goes by its file's lineage. That passed to a new inode only while the old one had handles, and was stored only in the index.
- **Fix:** it always passes, unless the file has hard links. A new index gives each file its id's complement as its lineage, and a lock's bequest names that too.
- **What failed:** a link that sync parted from another kept their lineage, so that one's lock blocked the other (`TestLinksThatSyncHasPartedShareNoLock`). And the second lineage was first held only after a new mount (`TestAFlockOnAFileThatWasSavedByRenameOutlastsALostIndex`). While it was the id itself, a lock on a new log also blocked the rotated one (`TestARestartSpreadsNoFlockToARotatedFile`).
- **Cost:** 8 bytes in the entry of each file that sync has replaced.
- **Test:** `TestAFlockOutlastsATornPidFileAndALostIndex`.
