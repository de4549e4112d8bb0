# A block server was ready with half of its blocks

- **Found by:** A model testing the operator's tools. It was new with the rule that [a server out of touch serves nobody](064-removed-at-a-cut-off-server.md).
- **How it showed:** A block server got a new disk, and the metadata servers were away for 20 s as it refilled. It answered `/ready` with 269 of 604 MiB.
- **Cause:** A server that is out of touch tells its peers that it is full. Peers told a full server that it had been offered everything, so that it need not wait for ever, and it remembered that. A server that was down during a peer's sweep was told so too, before its debts were paid.
- **Fix:** A peer says so only of a server that takes copies, and after a walk through its debts. A server whose own disk is full does not wait, and remembers nothing.
- **Cost:** In mid-upgrade, a full server of the last release that restarts is not ready until it has room or is upgraded.
- **Test:** `TestAServerThatTookNoCopiesIsServedOnlyOnceItHasThem` (blocks/repair).
