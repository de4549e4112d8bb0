# A test timed a server's answer

- **How it showed:** `TestWithoutAMajorityTheErrorSaysWhy` failed once at a load of 150. The error named a refused connection, and not the server that was up.
- **Wrong guess:** that the survivor went on naming a dead leader. With 32 copies on two cores, 4 of 168 runs failed, and just after each the survivor named no leader and had its reason ready.
- **Cause:** the starved survivor's answer did not come within the call's two real seconds. The client rightly gave the best reason that it had.
- **Of the same kind:** at a load of 500, `TestAnElectionLeavesTheOthersReady` failed, and so did `TestARewindBringsBackLargeFilesWhole`, whose plan does not outlast a change of leader.
- **Fix:** every cluster in `internal/meta`'s tests runs on the simulated clock, with the same limits and assertions.

## Left

Tests on the real clock still fail at a load of 1,000 or more on 32 cores: the rolling upgrades, the fleet's and the independent check's ten seconds, and `TestServerIsWholeBeforeItIsReady`.
The last takes a probe that fails for a copy that is missing, which is the likely cause. Two cases of `test/apps` with fewer rights failed once at that load and were not traced: "a quick step in a loop" and "Ctrl-C long after closing".
