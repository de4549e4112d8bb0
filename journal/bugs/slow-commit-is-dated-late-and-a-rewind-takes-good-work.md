# Slow commit is dated late and a rewind takes good work

- **Case:** The log gives the time of each save, and a rewind takes a folder back to how it was at a time. A laptop on a slow link saves a picture of 900 kB, and retouches it. Seconds after that, it saves something bad. A colleague rewinds the folder to a moment between the two. The servers date a save by its age when its commit *left* the device, counted back from when the commit is *applied*, so the whole journey is added. The rewind deletes the picture, and exits 0. HOW=slow (default): the link has 400 kbit. HOW=meta: the link is fast, and the metadata servers are paused for WAIT seconds.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `saveTime` (`internal/meta/folder/savetime.go`) takes the age at `SentNs`, stamped before the bytes leave (`internal/link/commit.go`).
- **Fix:** A commit says how old its connection was as it left. The gateway compares that with its own measure, and adds the journey, with its own waiting, to the device's clock before it proposes.
- **Weighed:** Dating by the device's time of day trusts that clock. Timing from the request's first byte misses the wait behind earlier commits.
- **That left** a proposal that waits for a paused or leaderless shard, as with `HOW=meta`. The gateway's time of day would show it, but one that is behind would then date harm too early for a rewind. So the same measure is taken on the next leg: each try adds what the commit has waited at the gateway, and says how old its connection is, and the leader adds the rest. It costs 9 bytes and one lock for each batch. Test: `issues/late-dates`.
- **Test:** `TestADelayIsToldFromDrift`, and the script `slow-commit-is-dated-late-and-a-rewind-takes-good-work`.
