# Purged bytes remained or returned, and nothing said so

- **Found by:** Testers (models), on the real programs. Each row's script is its test, and fails without the fix.

| Script | Cause | Fix |
|---|---|---|
| `interrupted-purge-is-undone-by-a-restore` | The shard purged, and the command died before it logged the order | An interruption waits for the logging. After a kill, giving the purge again logs every one of the folder's that no order names |
| `second-load-puts-purged-bytes-back` | A load sent whatever the backup named and the block servers lacked | It sends only what the shard still retains |
| `purged-bytes-outlast-the-backups-that-had-them` | `backups drop` rewrote only packs that were a tenth spare | If a dropped backup lacks a purge, every pack with that folder's garbage is rewritten |
| `purge-says-nothing-of-a-copy-in-another-folder` | It looked in one folder | It [searches the others](repeated-purge-destroys-what-was-moved-out.md), and names the copies |
| `purge-misses-a-former-member` | A device hears nothing of a folder that it has lost | The command says so, and names those that the audit shows to have had the file |

- **Weighed:** Logging before the purge lets a restore purge a file that never was. Telling former members of purges would tell them the paths of files that they never had.
- **Cost:** One more call for each batch of a load. A purge first reads the folder's audit, for up to 10 s.
