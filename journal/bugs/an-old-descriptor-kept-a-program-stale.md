# An old descriptor kept a program stale

- **Who found it:** a model that played random stories on two devices.
- **How it showed:** a program kept a file open as a lock. After a colleague's save it reread the file for each edit, yet each went to one conflict copy, over the edit before.
- **Cause:** whoever held the replaced revision open was taken for LibreOffice in mid-save, whose reads do not count.
- **Fix:** that now needs LibreOffice's lock beside the file. Any other program's reads are watched as usual, and its next save is marked.
- **What failed:** leaving out that mark. A tester found that an editor which copies its file to `doc.bak` then replaced a colleague's save in silence. A backup's name may now lack the file's extension too.
- **Test:** `TestAnOldDescriptorDoesNotKeepAProgramStale`.
