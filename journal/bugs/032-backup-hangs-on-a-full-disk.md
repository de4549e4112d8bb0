# `backup` hung on a disk with no free byte

**Found by** a model testing the operator's tools.

**How it showed.** It never ended, ignored SIGTERM, and kept every other command out.

**Cause.** An archive uses the block server's index, whose writes wait for room because Pebble treats some failed writes as fatal. That suits a server, and no context reaches the wait.

**Fix.** The store says when it begins to wait, and an archive's command then ends with an error. The abandoned store is in the state of a crash, which it survives.
Checking the room first was rejected, since another program can take it at any moment.

**Cost.** With no free byte, `drop` cannot run either. It says so, and needs a few MiB.

**Test.** `TestDamagedBackups`, "do not hang on a disk with no free byte".
