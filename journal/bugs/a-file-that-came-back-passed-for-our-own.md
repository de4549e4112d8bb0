# A colleague's content that left its path and came back passed for the device's own

- **Who found it:** a model testing the client.
- **How it showed:** an editor had a file open, and a colleague saved it. After a switch of branch and back, `gzip` and `gunzip`, or a swap of directories, the editor replaced that save with no conflict copy.
- **Cause:** a new file was built on the colleague's content only if its writer had read that itself.
- **Fix:** when a program meets a file that was made here, and it or an earlier reader had missed a colleague's content that has left that path, the file counts as the colleague's.
  What left is kept by path and by file, since a directory may have moved first. Programs that know the new file, or had read what left, may still replace it.
- **What failed:** saying that the new file was built on what left. A stale program that had moved the file away and written a new one then passed for current on the moved one.
  One of 2,000 fresh seeds of `TestRandomTurnsDestroyNothingUnread` found that (`TestAStaleProgramsNewFileAtTheOldPathDoesNotMakeItCurrent`).
- **What was rejected:** having every new file inherit. It would last for ever at each path, and misses a directory's move unless that walks its whole tree.
- **Cost:** a stale editor gets a conflict copy even if the new file is unrelated. The last 16,384 departures are kept, in memory only.
- **Test:** `TestAFileThatLeavesAndComesBackStillHoldsTheColleaguesContent`.

## A visit to an old branch

Counting the new file's own content as the colleague's failed too, as a model testing it found. If that was the text which the editor had read, as on an old branch, the editor was current on it, and on all that was then built on it.
The file now counts as built on a content that nobody has read, and what a program missed stays noted while other files pass through the path (`TestAnEditorStaysStaleWhenItsOwnTextPassesThroughThePath`).
