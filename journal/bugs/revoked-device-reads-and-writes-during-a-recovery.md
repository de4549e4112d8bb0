# Revoked device reads and writes during a recovery

- **Case:** A laptop is revoked while one metadata server is down, and the other two then lose their disks. `cluster recover` has the revocation, in its own directory and beside the backups. The laptop downloads a file and commits another before it is repeated.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** Gateways served devices as soon as the control group had a leader, and only then could the command repeat anything. An interrupted recovery never did.
- **Wrong at first:** Repeating before the shards go on. A file on demand needs no shard, and a shard may not have stopped.
- **Fix:** The override asks the control group to go on closed. It stores that with the recovery itself, answers no gateway about any device and signs no key, until the command's note reopens it.
  `cluster status` tells of an unfinished recovery, and running the command again ends it. A metadata server's directory may now read and repeat the decisions beside the backups, since it has the signing key anyway.
- **A second tester** interrupted it later, once the shards went on. Run again, it found nothing stopped and repeated no purge. The group now remembers that until the orders have been repeated, and the alarm lasts as long.
- **Weighed:** Sending the decisions with the override: only the control group knows where the backups are. Closing at every recovery: the last release's command would never reopen.
- **Cost:** Devices stay out for as long as the decisions take to read, up to 10 s for each directory that hangs, and after an interruption until the command is run again.
- **Tests:** `TestARecoveryAdmitsNoDeviceUntilItHasRepeatedRevocations`, and `issues/revocations-come-back`.
