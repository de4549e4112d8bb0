# A device evicted the only good copy of a file that a restore lacked

- **Found by:** A model testing the operator's tools.
- **Showed as:** One block of a backup had rotted. After the restore `cluster status` was clean, a member's budget evicted the file, and `fsck --repair` found nobody to ask.
- **Cause:** Eviction had the servers confirm the log, and took the blocks for granted. The load counted what it lacked, and told no server.
- **Fix:** Before a whole file goes, the gateway looks for each of its blocks in the servers' indexes. That holds at all times, so it also covers lost disks and recoveries. The load reads some of the blocks that it lacks, which has them counted as lost.
- **Rejected:** Asking only after a restore. A device cannot tell when the repair is over.
- **Left:** Parts of a file on demand go unasked, since they must go offline too. Rot that no server has found yet passes for a copy, and a gateway of the last release misses nothing.
- **Cost:** One call for each 1,024 blocks that are evicted. No whole file is evicted while the block servers cannot be asked.
- **Test:** `TestNoDeviceEvictsWhatARestoreLacks` in `test/backup`.
