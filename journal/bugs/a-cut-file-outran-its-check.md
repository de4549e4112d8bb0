# A cut file outran its check

**Found by** model testers.

**How it showed.** An emptied zip that was kept on demand stood for everyone for 31 s with no mark, behind a slow link. A cut gzip of 34 MiB that was renamed from an ignored name was never checked.

**Cause.** A timer of 2 s let every save leave. Slow checks skip ignored files, and a rename began none.

**Fix.** A save that replaces content waits out any check of this disk. One that waits for the servers leaves marked after 4 s, so a dead link stalls no folder. A restart keeps it waiting. An unsent file gets its slow check when it is renamed or freed.

**Options.** Marking every save at the timer would mark each night's large dump. Waiting without end would stop a folder for as long as a shortened 10 GB archive takes to come down.

**Cost.** A folder waits while a large gzip that replaces another is inflated. On a link too slow for 4 MiB in 4 s, emptying a large file on demand is marked even if it was text.

**Tests.** `TestAStumpNeverShowsUnmarkedWhileItsCheckRuns`, `issues/cut-formats`.
