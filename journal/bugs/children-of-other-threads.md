# A pipeline that a worker thread laid was not followed

**How it showed.** A Python worker built `producer | dd of=out`. The producer was killed, and half a file replaced the good one.

**Cause.** Linux lists a child under the thread that started it, and only the first thread's list was read.

**Fix.** Every thread's is. Their lists give no common order, so a threaded parent's later children may be producers too.

**Test.** `TestAPipelineIsFoundWhicheverThreadsLaidIt`.
