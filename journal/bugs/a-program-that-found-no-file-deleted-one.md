# A program that found no file deleted a colleague's

- **Who found it:** a model that tested the device's core.
- **How it showed:** a program found no `result.txt`, a colleague saved one, and the program removed the name and made it anew, as a linker does. There was no conflict copy.
- **Cause:** the lookup for the new file found the name absent again, which replaced the first search.
- **Fix:** a search goes on counting once its own program has taken the file away, so the new one is a conflict copy.
- **What failed:** undoing the deletion itself. A tester found that a worker's consumed job files then came back, in four ways. A deletion with no new file has the calls of a trigger that is found at the second look.
- **Tests:** `TestAProgramThatFoundNoFileRemovesNoneThatCameSince`. `TestABareRemovalSparesAFileThatCameAfterItsProgramFoundNone` is marked for what is open.
