# Sparse files did not arrive, and evictions went wrong

**Found by** a model testing a device's integrity.

**How it showed.** An image of 2 GiB with 1 MiB of data never came to a disk with 290 MiB free. A file put in place by `link` and `unlink` was never evicted. An `evict` that failed offline took effect at the next revision.

**Cause.** The estimate counted holes. The mark of a hard link outlived the other name. The choice was recorded before the servers were asked.

**Fix.** The disk's estimate leaves holes out. Eviction asks whether another name exists. The choice is recorded once the servers have confirmed.

**Tried, and left.** A budget still counts holes: its total is stored, and a new rule would make it drift at an upgrade.

**Cost.** `evict` walks its tree twice.

**Test.** `TestHolesNeedNoRoom`, `TestAFileThatOnceHadASecondNameIsEvicted` and `TestAnEvictionThatFailedHasNoLaterEffect`.
