# Status is green while gateways reach no block server

- **Case:** When saves queue for lack of block servers, `cluster status` says why, and `failing_servers` counts those that are cut off. A firewall cuts both gateways off from the block servers. No save with content can be made or read. Each gateway's `/ready` says so, but `cluster status` calls every server ok and exits 0, and every `vouch_problems` is 0, so no alert fires.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Answer.describe` (`internal/health/servers.go`) judges a gateway only by `StaleShards`. What its `/ready` knows (`CheckEnough`) is not in `GatewayStats`.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/untrue-status/status-is-green-while-gateways-reach-no-block-server`.
