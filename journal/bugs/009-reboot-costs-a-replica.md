# A server that was added and not started made a reboot cost replicas

**Found by** a model testing the storage servers.

**How it showed.** With meta4 on the map and not running, a five-second reboot of meta1 left four groups on two voters. One more death stopped every folder.

**Cause.** A leader removed an unwanted voter after three seconds of silence, before its successor had answered.

**Fix.** A voter leaves before its successor can vote only if the map has dropped it. The old reason, that the gate would make the successor wait for it, had gone when learners stopped waiting.

**Cost.** None.

**Tests.** `TestNextMove`; the simulation now plays both kinds of map.
