# Block servers whose disks hung, or that were half refilled, said that they were well

- **Found by:** A model checking a record of clients under faults.
- **How it showed:** With two of three disks frozen, no save was acknowledged for 75 s, while `cluster status` exited 0 and every `/ready` was 200. And a server with a new disk, cut off for 15 s in mid-refill, was ready for good with 3% of its blocks.
- **Cause:** Nothing that was asked touched the write path. Catching up skipped every silent peer, even all of them, and then latched.
- **Fix:** Each lane keeps its latest attempt. One that has run for 15 s, or failed within a minute with no success since, is the server's problem, which `/ready`, `cluster status` and the gateways' count of usable servers all read. Catching up latches only when no peer was skipped, and does not skip two peers that are known to owe blocks.
- **Rejected:** Failing the empty probe on a hung disk. Gateways take that for "out of reach", though reads still work.
- **Cost:** Two small allocations a group. A disk that hangs shows only once something is written. A server that no peer has answered since it started is still ready, since otherwise the first of a stopped cluster never would be.
- **Tests:** `TestAWriteThatHangsIsTrouble` (pack), `TestServersWhoseDisksTakeNoWritesSaySo` (blocks), `TestACutInMidRefillMakesNoServerReady` (repair). Both of the tester's scripts pass.
