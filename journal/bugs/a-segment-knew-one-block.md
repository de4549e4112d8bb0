# A lost segment was sought in a block that no member had

- **How it showed:** every copy of a log's first segment was lost. A member had the log, and the segment was never restored.
- **Cause:** the segment's row named only the last block that was made with it. That can be a deleted conflict copy's, or an append that was undone.
- **Fix:** the row names a block in each of the last four files that had it, and a revision that goes back to a joined block counts too.
- **Left:** a fifth file displaces the first, and two files with the very same block count as one.
- **Test:** `TestALostSegmentComesBackFromAnyFileThatStillHasIt`.
