# Names of unsent files outlasted the state

- **Found by:** A tester (a model), with `names-of-unsent-files-outlast-the-state.py`.
- **Showed as:** With the state deleted, `/var/tmp` still had the paths of its unsent files. The state may be the only encrypted place.
- **Cause:** The notes that name what a state loses by going back were plain text.
- **Fix:** Paths, links' targets, hashes and the folder's name are sealed with a key derived from the device's. The last release's notes are read, and sealed at the first start.
- **Wrong at first:** We had rejected this, since the key dies with the state. But a lost index and a backup that is put back both keep the key.
- **Cost:** After a state is deleted and enrolled anew, `undone.txt` lists each lost change without its name. One AES-GCM seal for each note of a change that waits.
- **Test:** `TestOnlyTheStatesKeyReadsTheNamesInNotes`, and that script.
