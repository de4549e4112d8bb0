# Status is green while gateways reach no block server

- **Case:** When saves queue for lack of block servers, `cluster status` says why, and `failing_servers` counts those that are cut off. A firewall cuts both gateways off from the block servers. No save with content can be made or read. Each gateway's `/ready` says so, but `cluster status` calls every server ok and exits 0, and every `vouch_problems` is 0, so no alert fires.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `Answer.describe` (`internal/health/servers.go`) judges a gateway only by `StaleShards`. What its `/ready` knows (`CheckEnough`) is not in `GatewayStats`.
- **Fix:** A gateway lists the block servers that have not answered it for 5 s. It is failing if the rest cannot take a save, while some of those answer the survey.
- **Weighed:** Running the check of `/ready` for each survey would call every block server from every gateway.
- **Test:** The script `status-is-green-while-gateways-reach-no-block-server`.
