# A stump in a swapped directory was missed

- **Found by:** `TestAStumpInASwappedDirectoryIsNoticed/deleted_after`, once in about 300 runs.
- **How it showed:** an empty file replaced a whole picture with its directory, and got no mark.
- **Cause:** the check asks the servers for the old directory's path, and then for the file's history there. The directory's move could be committed in between.
- **Fix:** if nothing is found, it asks for the path again.
- **Test:** the same, which then passed 1,500 runs.
