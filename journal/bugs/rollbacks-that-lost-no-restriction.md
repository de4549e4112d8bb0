# Rollbacks that lost no restriction changed nothing

- **Found by:** A tester (a model), on the real programs. Each row's script is its test.

| Script | Cause | Fix |
|---|---|---|
| `rollback-past-a-purge-raises-no-alarm` | Only a lost restriction raised the alarm, so nobody was told to repeat an order | Any decision that a copy has and the log lacks does, unless a restore, a recovery or an earlier alarm explains it |
| `spent-token-enrols-again-after-a-rollback` | A rollback that a device reported cancelled no token | It cancels the unused tokens that were made before what it lost |

- **Cost:** A sick device that reports a rollback falsely cancels those too. `device add` gives new ones.
