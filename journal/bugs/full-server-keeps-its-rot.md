# A full block server never healed a bad copy

**Found by** a model reading the block servers' code, and then shown on three full servers.

**How it showed.** A rotten copy stayed so. Servers fill together, so no stand-in could take it either, and each further fault cost the block a copy for good.

**Cause.** Repair, fetching and the store each refused a full server any block.

**Fix.** All three let through a block that replaces a bad copy. It may use a quarter of the room that is kept for rewriting packs, and a rewrite gives that back.
Changing only the last two did nothing, since repair never asked.

**Test.** `TestAFullServerHealsItsBadCopies`.
