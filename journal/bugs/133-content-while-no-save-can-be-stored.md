# `cluster status` and `/ready` were content while no save could be stored, or no pack read

**Found by** models testing the operator's tools, the storage servers, and guards.

**How it showed.** With one block server left on the map, `cluster status` exited 0. With one running, every `/ready` said ready. Block servers that had once run as root were ready under their own user, and served nothing.

**Cause.** Health asked only whether the servers on the map were well, not whether they were enough. A gateway's readiness looked only at metadata. A block store lists its packs at start, and did not open them.

**Fix.** `lacking_block_servers` counts how many three copies still need. A gateway's `/ready` asks the block servers, and fails unless two answer. A block server that may not open one of its packs does not start, and names it.

**Cost.** One more `open` for each pack at start. Each `/ready` or scrape of a gateway sends every block server an empty question.

**Tests.** `TestJudge`, `TestAGatewayIsNotReadyWhileNoSaveCanBeStored`, `TestAStoreThatMayNotReadItsPacksDoesNotOpen`.
