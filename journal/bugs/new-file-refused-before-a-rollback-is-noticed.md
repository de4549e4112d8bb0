# A new file stayed on its device after the servers were rolled back

- **Found by:** `TestNewFilesInDirectoriesThatARestoreLostAreSent`, which failed about once in some hundred runs.
- **How it showed:** A file that was saved offline, in a directory that the servers had lost, was held as refused until somebody ran `vouch accept`.
- **Cause:** Servers that go back with no restore announce nothing, so the op could leave before the snapshot. The device makes a lost directory anew only if it knows it to be lost when the refusal comes. It did not yet, or had already sent it again.
- **Fix:** What was refused is tried again once the folder follows the new history, and so is an op from before then that is refused for its directory.
- **Test:** `TestANewFileThatIsRefusedBeforeItsDirectoryIsKnownToBeLostIsSent`.
