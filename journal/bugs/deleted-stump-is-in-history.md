# A stump that its failing writer deletes is committed first

- **Found by:** A model reading the fixes to unfinished saves.
- **Showed as:** `gzip -df f.gz` of a cut archive closes its output, deletes it and exits 1. The log of `f` is then the good save, the stump, and a deletion, so `vouch restore f` brings back the stump. xz, bzip2 and zstd do the same.
- **Cause:** A call on a name ends the wait for its writer's fate, and the writer has not failed yet.
- **Fix:** A save with no fsync that its own writer deletes during that wait is dropped.
- **Test:** `TestAStumpThatItsWriterDeletesIsInNoRevision`.

The same model found that Python's `Popen` pipeline with a producer that fails at once now publishes the half in 25 runs of 25, against 17 before
[the fix for killed producers](051-deeper-producer.md). That fix was kept, since it ended stumps that came every time.
