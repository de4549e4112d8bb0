# A removed stand-in's copies were never made again

**Found by** a model testing the storage servers.

**How it showed.** One server was full, so others stood in for it. One of those died and was removed. A tenth of all blocks stayed at two copies, and `cluster status` counted none missing.

**Cause.** A change of the map swept only partitions whose homes had changed.

**Fix.** It compares the homes and the stand-ins under both maps. That also sweeps a stand-in that begins to drain.

**Cost.** More is swept at a change of the map while a server is full or down.

**Test.** `TestARemovedStandInsCopiesAreMadeAgain`.
