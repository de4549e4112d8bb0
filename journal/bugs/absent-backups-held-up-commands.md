# Absent backups held up commands

**Found by** a model tester, with the backups' mount paused, or their disk put away.

| How it showed | Cause | Fix |
|---|---|---|
| `cluster recover` hung with the shards stopped | It read the decisions there with no limit | One helper bounds such waits, and the command warns |
| `revoke --wipe` ordered no wipe | Copying the revocation took all of the command's 30 s | It gets 10 |
| Each decision undid `decisions clear` | A copy beside an older backup reset that, though it does not count | Only a copy that counts does |

**Tests.** `issues/absent-backups`.
