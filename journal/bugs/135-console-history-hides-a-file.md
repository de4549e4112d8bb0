# The console hid an earlier file of a name, and missed decomposed accents

- **Found by:** A model testing the console in a browser.
- **How it showed:** A file that was deleted and made again showed one revision, and the search's deleted row led to the other file. A search for `café` said that no file had that name.
- **Cause:** A path's history was that of its latest file only. Names were compared by their bytes, in lower case.
- **Fix:** The console asks for every file that had the path, merged in order. Names and the text are composed before they are compared.
- **Cost:** A field in `HistoryRequest`.
- **Tests:** `TestTheConsoleFindsEveryFileThatHadAName` (test/e2e).
