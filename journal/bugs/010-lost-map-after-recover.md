# After `recover`, running servers kept the lost map

**Found by** a model testing the operator's tools.

**How it showed.** A drain never ended, since block servers and gateways held a map with a higher version than the recovered one.

**Cause.** A recovery used version numbers again, and everyone ignores a version that is not newer. The same held for the version by which gateways learn of devices' access.

**Fix.** Before it answers anything in a new [era](003-left-out-server-after-recover.md), the control group's leader commits a command that skips 2¹⁴ versions of the map and 2³⁰ of the state. It goes on from the newest map that it has seen, which often saves the lost changes of servers and keys. The terms show that this is owed, so an interrupted `recover` cannot skip it.

**Cost.** Control format 3. The audit log's numbers jump.

**Test.** `TestAfterARecoveryWatchersOfTheLostHistoryHearOfEverything`.
