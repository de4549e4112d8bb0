# Revoked device reads and writes during a recovery

- **Case:** A laptop is revoked while one metadata server is down, and the other two then lose their disks. `cluster recover` has the revocation, in its own directory and beside the backups, but starts the shards before it repeats it. The laptop downloads a file and commits another.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `cli/admincmd/recover.go` repeats decisions only at the end, over 6 s after the control group has gone on. By reading, a recovery that exits 1 or is interrupted never repeats them.
- **Fix:** Open. Other fixes have narrowed it.
- **Marked test:** `issues/revocations-come-back/revoked-device-reads-and-writes-during-a-recovery`.
