# The tests ran into the disk's reserve

- **Found by:** CI, on [the refused work](../refused-work.md).
- **Showed as:** 27 tests of one full run failed, most after minutes of waiting. Devices' logs said that the servers were nearly full.
- **Cause:** a block server keeps a twentieth of its disk in reserve, and the tests' servers share the machine's. Build caches had left 26 GB of 252, and the run took half of that.
- **Fix:** none in the product, which did as it should. The gateway's tests give their block servers a disk of fixed size. `.ci/room` stops a run at once if it lacks room.
- **Not done:** tests of the real programs still use the real disk. A setting that lies about it would be code in the product for tests alone, a disk in memory would make every fsync free, and an image needs root.
