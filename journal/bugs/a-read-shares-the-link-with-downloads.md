# A program's read of a large file waited as long as the downloads beside it

- **Found by:** A model testing the fixes.
- **Showed as:** At 3 MiB/s, with four files of 64 MiB arriving, a file's first byte took 40 to 50 s. Its block alone needs 1.3 s.
- **Cause:** Up to 32 large blocks were on their way at once, and shared the link equally. The one that a read needed was often among them. And blocks that were fetched ahead of their commit all counted as a program's reads.
- **Fix:** Only two whole blocks are on their way unawaited, plus as many as came in about the last two seconds. A block that a read comes to need leaves that line, and takes the limiter's lane for small ones.
  The first byte then took 1.4 s under the limit, and 2.6 to 5.4 s on a 25 Mbit link.
- **What failed:** The limiter's lane alone, and a connection for awaited blocks. Both left the 41 s as it was, since every early fetch claimed them too. The connection was dropped: it cannot help a block that has already been asked for.
- **Left:** A block stops counting after 15 s, so that a lost one holds up no others. Under about 3 Mbit a backlog therefore builds up as before.
- **Cost:** A download takes a few more round trips to reach full speed. One whose blocks each take over two seconds on an idle link has fewer on their way.
- **Tests:** `background_test.go` and `meter_test.go` in `internal/device/syncer`, and `TestOnlyTheBlocksThatAProgramReadsAreAwaited`.
- **Marked:** `TestAReadWaitsBehindFewBlocksOnAVerySlowLink`. At 1 Mbit a read waited behind 17 blocks.
