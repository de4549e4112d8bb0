# A healthy job with a killed step was marked

**Found by** rerunning the cases that the sixth release passes.

**How it showed.** `{ echo today; timeout 0.1 sleep 5 || true; echo all done; } >f` arrived whole, but marked. So did `timeout 0.3 tail -f log` in its place. The sixth release left no mark.

**Cause.** A failure that was seen counts whatever the file's size, and `timeout` exits with 124. With `pg_dump` for `sleep`, the same calls leave half a file.

**Fix.** Rows in the table of habits. A time limit that ends a command which runs until it is stopped counts as a success. That also frees `timeout 5 tail -f log >f`, which was held.

**Rejected.** Reading `timeout`'s command line: one that wrote nothing is first seen as it exits, when that is gone. Its child's close comes first, and has both names. And `tail` by its name alone: `timeout 60 tail -n +2 huge.csv` is cut short.

**Wrong first try.** The table also had `vmstat`, `ping` and their like. A model tester cut `vmstat 1 10` and `tail --pid -f`, which have ends, and half a file left unmarked. Nor does a `sleep` count whose child has written.

**Still marked or held.** A command that is not in the table, a time limit in a pipeline, and a `tail -f` that never wrote, whose options are not seen. `TestARecordingThatItsTimeLimitEndsIsSent` is marked for those.

**Test.** `TestATimeLimitCountsOnlyAgainstACommandThatHasAnEnd`, with five sick twins.

**Open.** A model tester found the same mark on `{ echo v; git describe 2>/dev/null || echo none; } >f`. Its calls and its exit codes are those of `pg_dump 2>/dev/null; echo end`, which leaves a part out,
so excusing a step that wrote nothing, or whose errors are silenced, would let that through. `issues/needless-holds` is marked for it.
