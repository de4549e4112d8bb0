# A program's read of a large file waits as long as the downloads beside it

- **Found by:** A model testing the fixes.
- **Showed as:** At 3 MiB/s, with four files of 64 MiB arriving, a file's first byte took 40 to 50 s. Its block alone needs 1.3 s. The manual said that reads go first.
- **Cause:** They go first only among small fetches. Up to 32 large blocks are on their way at once and share the link equally, and the one that the read needs is often among them already.
- **Tried:** On paper, giving awaited blocks the limiter's lane for small ones. That helps only under `vouch limit`, and not a block that was asked for in the background. A fix has to hold the others back on the gateway, which is a change of protocol.
- **Not fixed.** The file opens as the new revision in time, as promise 4 asks of a large one. Its bytes are late.
- **Test:** `TestALargeBlockThatAProgramWaitsForPassesTheOthers`, marked.
