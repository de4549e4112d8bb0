# A drain in mid-upgrade stopped the older servers

**Found by** a model testing the operator's tools.

**How it showed.** Shards that had taken up a newer format were sent to servers that could not read it, and their whole stores failed.

**Cause.** Moves ignored formats.

**Fix.** A leader adds a learner only once that server has said that it reads every format that the leader does, and asks until it says so. That is stricter than the group's stored format, but needs no look at the state.

**Cost.** A move to a server that is not yet upgraded waits for its upgrade. The case's script was run with `4751ec8` as the older build.

**Test.** `TestAGroupMovesOnlyToAServerThatReadsItsFormat`.
