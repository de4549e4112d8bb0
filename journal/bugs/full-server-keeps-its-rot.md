# A full block server never healed a bad copy

**Found by** a model reading the block servers' code, and then shown on three full servers.

**How it showed.** A rotten copy stayed so. Servers fill together, so no stand-in could take it either, and each further fault cost the block a copy for good.

**Cause.** Repair, fetching and the store each refused a full server any block.

**Fix.** All three let through a block that replaces a bad copy. It may use a quarter of the room that is kept for rewriting packs, and a rewrite gives that back.
Changing only the last two did nothing, since repair never asked.

**Second fix.** A model testing the first found that only the five-minute collection started that rewrite, so of ten bad copies seven stayed. A repair that is refused for lack of room now starts it.
It takes packs that are 1% dead, since one large block is under collection's 2%, and stops once the disk is no longer full. Healing 24 large blocks so took 40 s.

**Tests.** `TestAFullServerHealsItsBadCopies`, `TestAFullServerMakesRoomToGoOnMending`.
