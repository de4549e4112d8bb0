# The hot folder stopped while collection ran

**Who found it.** A model running the simulator's `hot-folder.toml`.

**How it showed.** With a collection every second and no grace, none of the race's 2,950 saves was committed until the collections ended.

**Cause.** A commit stores its blocks, and then waits for room on the other gateways, which in this folder can take longer than a second. By then a collection had
raised the floor and taken the blocks. The gateway only looked them up again, and told the device that they were missing. The device put them and committed once more, from the back
of every line, and so lost them again. Each failure also held room for a delivery that never came, which kept the wait long.

**Fix.** The gateway still has a commit's inline blocks, so it stores the collected ones again itself, and proposes at once with the room that it has.

On an idle 32-core machine the workload then passed three runs of three, at 50 commits a second, and the slowest save took 1.5 to 4 s. On one with a load of 130 it
committed throughout, at 20 a second, and its starved devices were late.

**Cost.** A commit keeps its inline blocks until it is answered, as its request did anyway.

**Tests.** `TestACommitOutlivesTheCollectionOfItsOwnBlocks` (`gateway`).
