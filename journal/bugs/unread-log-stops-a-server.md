# A log that nobody read stopped a metadata server

**Found by** a model following a tester's lead.

**How it showed.** One server's stderr was a full pipe. Its disk paused for a few seconds, and it never served again, while `/ready` answered 200. With another server down, saves stopped.

**Cause.** It logged that it was slow while it held the lock of all its groups. The client logs under its locks as well.

**Fix.** Servers and the client log through `logpipe`. A line is waited for, so a crash loses none, but for 250 ms at most. After that, lines queue until the output has caught up.

**Rejected.** Moving the two known lines out of the lock, which leaves the next one to be found.

**Cost.** A stalled output loses the lines after the first 4,096, and those still queued at an exit.

**Test.** `TestAStalledOutputDelaysOneLineAndLosesOnlyWhatIsPastTheBacklog`. The run with real processes passes.
