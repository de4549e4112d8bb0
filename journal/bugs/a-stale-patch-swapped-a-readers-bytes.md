# A stale patch swapped the bytes beneath a reader

- **Who found it:** a model that tested [an earlier fix](write-was-judged-by-its-process.md).
- **How it showed:** a copier read half of a colleague's revision and half of the one before, and its copy synced. A program that had opened the new revision was given the old, and saved that over it. An appender left zeros.
- **Cause:** a stale patch puts the revision that its program knew under the inode, and only another's descriptor that could both read and write prevented that.
- **Fix:** any descriptor of another program does.
- **Cost:** beside a viewer, the conflict copy was of the colleague's bytes, until [the next fix](a-viewer-made-a-stale-patch-mix-again.md).
- **Test:** `TestAStalePatchSwapsNoBytesBeneathAnotherProgram`.
