# A viewer made a stale patch mix two revisions again

- **Who found it:** CI, after [the fix for readers](a-stale-patch-swapped-a-readers-bytes.md).
- **How it showed:** while another program had the file open, a stale patch's conflict copy was the colleague's file with the patch's bytes.
- **Cause:** the kernel has one cache for an inode. It shows either the revision that the patch was meant for or the one that the viewer opened, and the two fixes each chose one.
- **Fix:** the inode shows what a disk would. The patch's writes are kept, and repeated on its own revision when the save ends. That becomes the conflict copy, under a new inode and a new op id.
- **Rejected:** parting the viewers from the name at the stale program's open would hide its writes from them, even if it read the file again first.
- **Cost:** such a save downloads the old revision, for 10 s at most. Up to 16 MiB of writes are kept in memory.
- **Still mixed, and marked:** a patch that is larger, changes the size, reads between its writes or shares the inode with another writer.
- **Tests:** `TestAStalePatchSwapsNoBytesBeneathAnotherProgram`, and `open-viewer-makes-a-stale-patch-mix-two-revisions`.
