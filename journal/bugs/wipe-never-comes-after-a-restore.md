# A wipe never came for a key that a restore had lost

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a laptop enrolled after the backup. After the restore, `revoke --wipe` exited 0 and wiped nothing.
- **Cause:** the order took the listed key, which was an earlier one, or none.
- **Fix:** in a cluster that has gone back, the order for a name that is still revoked holds for every key of that name. It may so reach an earlier, revoked laptop of the name, which loses only what the servers have.
- **Tests:** `wipe-after-a-restore-never-comes`.
