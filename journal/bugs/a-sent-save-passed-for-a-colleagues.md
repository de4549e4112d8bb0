# A sent save passed for a colleague's

- **Who found it:** `TestAStaleIndexDoesNotTakeASentSaveForLostBecauseItLacksItsHashes`, in 12 of 200 runs.
- **How it showed:** a save on top of rot was committed, with a second queued behind it. The index was then put back to before the first had its hashes.
  The second became a conflict copy of the first. Nothing was lost.
- **Cause:** such an op cannot be sent again, so the device asks the history whether it was committed. On a yes it dropped the op at once, though every other op
  stays until the log has brought its revision. If the answer came before the log, that revision matched no queued op and counted as a colleague's win.
  The next save was then shown as a copy, which binds the servers.
- **Fix:** the history's yes is an outcome like any other, and the op is retired by the same rule. The separate way out of the queue is gone.
- **What was rejected:** never counting a device's own revision as a rival. After an old disk, one can be.
- **A wrong guess:** that a late log was enough to show it. The second save is then committed first. The log must come after the answer and before that upload ends.
- **Cost:** none.
- **Test:** that one, unchanged, passed 1,000 runs. `TestASentSaveThatTheLogBringsLateDoesNotBeatTheNext` fixes the order of events.
