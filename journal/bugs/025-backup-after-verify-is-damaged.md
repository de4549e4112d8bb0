# The backup after `verify` exited 0 and was still damaged

**Found by** a model testing the operator's tools.

**How it showed.** One zeroed sector took a page and a block. `verify` reported the page, the next backup exited 0, and `restore load` failed on the block.

**Cause.** A damaged page hides what it names, so that was never marked bad, and the next backup believed the index.

**Fix.** While a group's store is in doubt, a backup reads back whatever it would rely on. A block that the cluster has lost no longer puts the store in doubt, or every later backup would reread everything.

**Cost.** The first backup after damage, or after an interrupted first one, rereads that group.

**Test.** `TestDamagedBackups`, "are mended at once where a page hid more".
