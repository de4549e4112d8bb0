# The console did not find a file by its old name

- **How it showed:** A renamed file's history was not found, even through the console's own links.
- **Cause:** Links and searches went by present names.
- **Fix:** A link names the file. A search goes on to the log, a page at a time, and matches each directory by any name that it has had.
- **Rejected:** An index of old names: a write for each move, its own expiry and purge, and nothing for earlier history.
- **Test:** `TestAFileIsFoundByAnyPathThatItHasHad`, `TestHistoryFollowsARenamedFileAndItsTimesCanBeRewoundTo`.
