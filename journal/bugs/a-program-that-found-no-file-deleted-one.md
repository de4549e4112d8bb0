# A program that found no file deleted a colleague's

- **Who found it:** a model that tested the device's core.
- **How it showed:** a program found no `result.txt`, a colleague saved one, and the program removed the name and made it anew, as a linker does. There was no conflict copy.
- **Cause:** only an overwrite asked who had found the path absent.
- **Fix:** a deletion or a move asks too. Deleting the file again stands.
- **Not bound:** a program that polls for the file, the deletion of an empty file, and a search for a directory above it. Those are how triggers, locks and shared scratch directories are used.
- **Test:** `TestAProgramThatFoundNoFileRemovesNoneThatCameSince`.
