# A save made before a device had its folder's rules never left

- **Found by:** The independent check, with the fresh seed 8202.
- **How it showed:** A device lost its state directory, and programs saved under names that the folder had before its list of files arrived. Their files were moved to conflict names and called "once ignored", in a folder with no rules. `wait` exited 0, and later saves to the real names stayed on the device too.
- **Cause:** A new file waits until the rules are known. One that had to give up its name meanwhile was made private for good, since no rule would match its new name.
- **Fix:** It keeps its name until it has been judged, as a queued file does. Then it leaves as a conflict copy, or steps aside as an ignored file.
- **Rejected:** Remembering the old name for the judgment. Until then, a second save by the same program would have gone to the synced file's name, and left.
- **Cost:** The colleague's file shows once the rules have been read, or 5 s after a rule was removed. Under rules that need mending, such a file is still set aside as private.
- **Test:** `TestAFileThatWaitsForRulesAndLosesItsNameIsJudgedByThem` (device/files).
