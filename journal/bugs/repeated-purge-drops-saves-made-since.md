# A repeated purge destroyed work that was made since the rollback

- **Found by:** two testers (models), on the real programs.
- **How it showed:** a rollback brought back purged files. Repeating the purges lost a commit to an open database, a save on a held file, and every queued save but the last.
- **Cause:** only the file's last finished save went to quarantine.
- **Fix:** each queued save, the draft, and a database with its journals go there, if they changed after the first purge. A draft that is open goes as it is closed.
- **Tests:** `TestARepeatedPurgeSetsAsideEverySaveAndDraftSinceTheFirst`, `repeated-purge-drops-fsynced-saves-made-since`, `repeated-purge-destroys-a-database-in-use`.
