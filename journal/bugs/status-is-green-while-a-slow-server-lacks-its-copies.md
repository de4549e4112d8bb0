# Status is green while a slow server lacks its copies

- **Case:** `missing_copies` counts the copies that repair has yet to make, and unknown is never 0. One of three block servers has a slow link. 300 files are saved. Most have two copies for minutes, and nothing says so.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `owe` (`repair/debts.go`) adds 0 to `postponed.wanted` for new blocks that wait for a slow server.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/untrue-status/status-is-green-while-a-slow-server-lacks-its-copies`.
