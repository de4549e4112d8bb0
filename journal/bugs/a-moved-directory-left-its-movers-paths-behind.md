# A program that moved a directory did not know the new paths in it

- **Who found it:** a model testing the core.
- **How it showed:** an editor read `d/A`, and renamed `d` to `e`. A colleague deleted `e/A` and made it again. The editor's save by moving it aside destroyed that, with no conflict copy.
- **Cause:** a record went to the new path only if the program's staleness differed there. It did not, since the file was still known by its id, until another took the path.
- **Fix:** each record goes along.
- **Cost:** one more record for each known file in the directory. That stops at 8,192 records, so that a tool which moves a large tree that it has written does not run out, and turn stale on everything.
- **Test:** `TestAProgramKnowsTheNewPathsInADirectoryThatItMoves`.
