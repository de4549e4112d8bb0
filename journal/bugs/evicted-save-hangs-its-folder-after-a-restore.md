# An evicted save hung its folder after a restore

- **Showed as:** A device with an evicted lost save returned while two block servers were down. Each lookup in the folder took a minute, and nothing arrived.
- **Found by:** A tester (a model), on the real programs, breaking [an unreleased fix](repeated-purge-destroys-what-was-moved-out.md).
- **Cause:** The snapshot could not end until the servers said which of that save's blocks they had.
- **Fix:** It waits 10 s, and then takes them for lost, as the sixth release always did. The device names the file, and keeps back its later deletions.
- **Weighed:** Taking them for present would let the deletion of the original go ahead of a copy that may never come.
- **Cost:** Lookups in that folder can wait for those 10 s, once.
- **Test:** The script `evicted-save-hangs-its-folder-after-a-restore`.
