# The bytes beneath a mounted disk image were swapped

- **Found by:** A model trying what people report of other products.
- **How it showed:** Two people mounted an image in turn. Half the turns became conflict copies, and some of those failed `e2fsck`. A service that is handed open files read a colleague's bytes, wrote once, and then read its own old revision.
- **Cause:** Reading was credited to the opener, but a write was judged by the process that made it. A kernel worker or a service had saved an earlier revision, so it was stale, and its draft began from that revision.
- **Fix:** A writer is credited with its own reads through the open file, and otherwise acts on the opener's (`seen.WriteThrough`). Reads through a writable file are heard whenever a running program is stale on it. The kernel's writes and mapped pages are the opener's, even once that has ended. A stale patch no longer swaps bytes that another writable file may have shown: its conflict copy is marked instead.
- **Rejected:** Judging every write as the opener's. A service that keeps an old document, and is handed a fresh descriptor, would overwrite a colleague's work in silence.
- **Two wrong first tries,** which a model found. Anybody's read counted for the writer, so a broker's look let a stale service overwrite. And any viewer's descriptor kept a stale patch from its own revision, which [proved right after all](a-stale-patch-swapped-a-readers-bytes.md).
- **Cost:** A stale patch beside another program's writable descriptor mixes two revisions in its marked conflict copy. An open file whose reads are heard bypasses the kernel's cache, as a stale program's own does. Opening a colleague's file to read and write looks at each known program.
- **Test:** `TestAWriteThroughAHandedFileIsJudgedByWhatThatHasShown` and those beside it (files), and `TestADiskImageThatIsMountedInTurnKeepsEveryFile` (apps).
