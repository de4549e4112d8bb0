# One silent server held up the uses of a joined block

- **How it showed:** with one block server silent, on the simulated clock, a commit that inherited a joined block took 14 s, a read of part of one up to 10 s, and an append that was sent back 4 s.
- **Cause:** a block that is expected to exist is called missing only once every server has said so. That was rare, and with joins it became the ordinary case.
- **Fix:** where a block may be joined, two servers' word is enough to turn to the shard, or to store it whole. The full search is kept for segments, and for blocks that the shard says are not joined. A joined block earns no receipt.
- **Left:** a commit that names a block which the one just before it is still joining makes the full search, once.
- **Test:** `TestASilentServerHoldsUpNoUseOfAJoinedBlock`.
