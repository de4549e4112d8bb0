# A metadata leader whose reads hung stopped its shards

**Found by** a model checking a record of requests under faults.

**How it showed.** With each read of its disk delayed by a minute, a leader kept its shards, no save was acknowledged, and `/ready` and `cluster status` were content.

**Cause.** A server judged its disk only by its log's writes. Applying and answering read on other goroutines, and heartbeats went on.

**Fix.** The store counts the reads under way by the tick in which they began. The oldest counts as a write in hand does: half a second makes the server hand over, and three seconds make it unready.

**Rejected.** Timing the jobs that apply: a leader that is only short of processor would hand over, and so would the next.

**Cost.** Two atomic additions for each read that misses the cache.

**Tests.** `TestAReadThatHangsIsTimed`, `TestAServerStandsAsideForASlowRead`.
