# After a lost store, a colleague's edit hid that the rest of the file was gone

- **Found by:** a seeded model of edits around a lost store, written to explain the independent check's seed 9475. It showed in 8 of 1,500 seeds.
- **Showed as:** `wait` exited 0, and a large file then gave `EIO` offline.
- **Causes:** a file at rest was left for the mirror to miss, as [the earlier fix](edited-file-not-refetched-after-a-lost-store.md) marked only work in flight. An edit that arrived first made its body anew, with only its own pages.
  And a repair of a version that was not yet applied mended its base. If the version was applied during the fetch, that block was no longer the body's, and the repair still succeeded.
- **Fix:** every file whose body is gone counts as damaged from the start. A check of a version that was applied meanwhile checks it again.
- **Tried and dropped:** keeping the mark when a file's content changes during its repair. No seed needed it.
- **Left:** if the client restarts again before all is fetched, a scrub looks for the rest, and passes over a file whose next revision is just arriving. Offline, that can go back to a body that is gone. This is read from one trace, of a seed that fails 13 runs in 100.
- **Test:** `TestAfterALostStoreAWaitFetchesAllOfAFileThatAColleagueEdits`, with a case for each cause.
