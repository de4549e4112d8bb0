# A block that was sent early was sometimes asked about again

**Found by** `TestOnlyACopyOfALargeFileIsAskedAbout`, which failed about 4 runs in 1,000.

**How it showed.** A new file of two blocks, which should go up with no question, cost one.

**Cause.** An early upload could start after the finished save had claimed its block. It waited for that claim, and then asked the servers whether the block had arrived.

**Fix.** An early upload leaves a block that another has claimed. The save that names it sees to it. The test then passed 1,000 runs of 1,000.

**Cost.** None.
