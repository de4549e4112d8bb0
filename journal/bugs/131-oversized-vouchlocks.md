# An oversized `.vouchlocks` lost its previous rules at a restart

**Found by** a model testing guards and bad input.

**How it showed.** The previous rules stayed, as the manual says, until the client restarted. A listed file then opened with no lock.

**Cause and fix.** The last good list was only in memory. It is now in the index, as the ignore rules are.

**Cost.** One new row in the index.

**Test.** `TestAnOversizedListOfLocksLeavesThePreviousOneThroughARestart`.
