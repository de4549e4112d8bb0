# The tests ran into the disk's reserve

- **Showed as:** 27 tests of one full run failed, most after minutes of waiting. Devices' logs said that the servers were nearly full.
- **Cause:** a block server keeps a twentieth of its disk in reserve, and the tests' servers share the machine's. Build caches had left 26 GB of 252, and the run took half of that.
- **Fix:** none in the product, which did as it should. [Testing](../../docs/testing.md) gives the room that a run needs.
