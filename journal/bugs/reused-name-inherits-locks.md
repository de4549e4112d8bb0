# A reused name inherited a revoked device's locks

**Found by** a model testing the operator's tools.

**How it showed.** A script revoked a laptop, added its name again and enrolled the replacement. The old laptop's locks never ended.

**Cause.** Locks are kept by name, and ended only if a shard's leader, which asks once a second, saw the name without access.

**Fix.** `device add` first ends the locks of those names that are revoked, [as it does their stops](114-reused-name-inherits-the-brake.md). With `--keep` it is the same device, and nothing is erased.

**Cost.** One more call to each shard when a name is reused.

**Test.** `TestAReusedNameHoldsNoLock`, which failed in every run without the fix.
