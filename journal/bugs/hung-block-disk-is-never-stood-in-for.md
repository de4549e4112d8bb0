# A block server whose disk hung on writes was never stood in for

**Found by** a model checking its record of clients' requests under faults.

**How it showed.** After 100 s with one disk frozen, 154 of 220 blocks had only two copies on healthy disks, and nothing was being copied.

**Cause.** Only an unanswered status call made a server away, and that call writes nothing.

**Fix.** A server tells its peers when its disk takes no writes. Once that has lasted `replace_after`, they treat it as they do a dead one.

**Rejected.** Treating it as away at once: one failed write is reported for a minute, so a blip of shared storage would have stopped all repair for that long.

**Cost.** A hang is reported after 15 s, so copying begins after 75 s. A disk to which nothing is written is not noticed.

**Test.** `TestAServerWhoseDiskTakesNoWritesIsStoodInFor`. The tester's script leaves no block short.
