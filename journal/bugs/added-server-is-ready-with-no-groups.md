# An added metadata server was ready with no groups

**Found by** a model following a tester's lead. [Awaiting added servers](sole-server-waits-for-servers-never-started.md) caused it.

**How it showed.** A second metadata server that the first could not reach answered `/ready` with 200, and `cluster status` called it ok. It held nothing.

**Cause.** Ready meant that every group which belongs here has caught up, and none belongs to an awaited server.

**Fix.** An awaited server is not ready, and says what it waits for.

**Test.** `TestAnAddedServerIsNotReadyWhileItIsAwaited`. With real processes, it is ready once the cut is mended.
