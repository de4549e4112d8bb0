# Restores and backups that failed at the first try

- **Found by:** Testers (models). Each row's script is its test.

| Test | Cause | Fix |
|---|---|---|
| `recovery-that-repeats-an-emptying-stalls-wait-or-backups` | From reading, since it shows only in some runs: a repeated `empty` kept history whose blocks were gone unless exactly one server was in doubt at that instant, and just after a recovery others are too | It asks each server, and waits 20 s for all but one |
| `restore-repeats-an-emptying-that-it-did-not-name` | `restore init` named only orders later than the backup | It also names each that the backup's cluster had not logged |
| `deleted-folder-raises-an-alarm-after-a-restore` | Only the command removed a deleted folder's quota | A repeat does too |
| `backups-cannot-be-dropped-on-a-full-disk` | The index needs room before anything can be freed | Each backup sets 16 MiB aside, which `drop` frees first |
| `TestATrialBackupDoesNotStandInForTheTimers` | Decisions counted as kept beside the newest backup, whoever took it | They must reach each administrator's newest, until `decisions clear`. Asking for every directory would raise the alarm whenever two disks are swapped |
