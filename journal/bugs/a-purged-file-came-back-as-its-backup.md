# A purged file came back as its backup

- **Found by:** A tester (a model), with `purged-file-comes-back-under-its-backups-name.py`.
- **Showed as:** Offline, `sed -i.bak` put a leaked file aside. The file was purged and erased. The laptop then sent `payroll.csv.bak`, with the purged bytes.
- **Cause:** History follows the name, so the backup was a new file, and a purge goes by id. The command names other files with those bytes, but only the ones that the servers have.
- **Fix:** No unsent file in that folder leaves if it has a content that the device knows the purged one to have had. One with a backup's name is dropped with it. Any other goes to quarantine, since a person made it on purpose.
- **Weighed:** Going by the backup's name alone destroys other work under such a name. Going by size and time takes unrelated files from one archive.
  A repeated purge takes no twin: the first may have left it on the servers, and its author is then right to send it again.
- **Test:** `TestNoUnsentTwinBringsAPurgedFileBack`, and that script.
