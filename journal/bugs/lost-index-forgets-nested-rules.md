# A lost index forgot what a subdirectory's deleted rules had kept back

- **Found by:** A model testing the client.
- **How it showed:** A colleague deleted `proj/.vouchignore`, and the device then lost its index. `proj/.env` went to quarantine, and the one that was made in its place was published.
- **Cause:** A rebuild asked the history for earlier rules only at the top of the folder.
- **Fix:** It asks in each directory above a file that neither the servers nor any rule explains. The file is then kept as once ignored, and so is its name.
- **Cost:** One question for each such directory. As at the top, a *new* name that only the deleted rules matched syncs after a lost index. Rules that a moved directory had carried are not found.
- **Test:** `TestALostIndexRemembersWhatASubdirectorysDeletedRulesKept` (device/files).
