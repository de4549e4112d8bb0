# A purged file came back as its backup

- **Found by:** A tester (a model), with `purged-file-comes-back-under-its-backups-name.py`.
- **Showed as:** Offline, `sed -i.bak` put a leaked file aside. The file was purged and erased. The laptop then sent `payroll.csv.bak`, with the purged bytes.
- **Cause:** History follows the name, so the backup was a new file, and a purge goes by id. The command names other files with those bytes, but only the ones that the servers have.
- **Fix:** No new file in that folder leaves with the content that the servers had of the purged one, also if it has since been changed or deleted. One that is named as its backup, beside it, is dropped with it.
  Any other goes to quarantine, since a person made it on purpose, and so does the backup of an unsent edit. A repeated purge destroys none, and passes over a file that is being sent again, since the first may have left that on the servers.
- **Wrong at first:** I counted the file's unsent edits as purged, and took the widest guess at a backup's name. A second tester lost clean copies that way, for good, and sent the bytes back through a deleted backup and after a restore.
- **Weighed:** Going by the backup's name alone destroys other work under such a name. Going by size and time takes unrelated files from one archive.
- **Still open:** A backup that replaces one which has synced is a write, and leaves before the device has caught up and heard of the purge. Ending that would make every queued save wait for the catch-up, or have the servers keep the hashes that a purge is to destroy.
  Marked test: `issues/purged-bytes/purged-file-comes-back-over-an-earlier-backup`.
- **Tests:** `TestNoUnsentTwinBringsAPurgedFileBack`, and the other scripts of `issues/purged-bytes`.
