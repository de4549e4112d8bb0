# Status is green while a slow server lacks its copies

- **Case:** `missing_copies` counts the copies that repair has yet to make, and unknown is never 0. One of three block servers has a slow link. 300 files are saved. Most have two copies for minutes, and nothing says so.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `owe` (`repair/debts.go`) adds 0 to `postponed.wanted` for new blocks that wait for a slow server.
- **Fix:** New blocks that wait for a slow server count as missing copies once some have waited for 10 s. Counting them at once would raise the alarm at every busy moment.
- **Wrong at first:** The 10 s were one walk's through the list, and began again with the next. The script failed in 2 runs of 3.
- **Test:** `TestNewBlocksCountAsMissingOnceTheyHaveWaitedOverSeveralWalks`, and the script `status-is-green-while-a-slow-server-lacks-its-copies`.
