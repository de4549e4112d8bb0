# A restore repeated an order to discard

- **Found by:** A model testing the operator's tools.
- **How it showed:** A backup was taken between `device discard` and the device obeying. After the restore the device discarded all its later work.
  So it did if the backup was taken between the stop and the order, and the administrator repeated that, as the manual says.
- **Cause:** The stop and the order are states of the brake, and were restored with it.
- **Fix:** A device remembers the last stop that its discard ended. If that stop comes back, it ends it again and discards nothing.
- **Found again** by a model reading that fix: only the last stop was remembered, so a second stop, an approval or a lost index let the order take later work. Each of the device's own commits now proves that the stops before it are over. Times are compared only across a restore or a recovery, and once: otherwise a clock that stepped back would release a new stop. The brake then judges the queue afresh.
- **What failed:** Three rules on the servers, which cannot know whether the device has obeyed. Turning the order back into a stop held a healthy device's work until a person approved it. Letting it lapse and keeping the count was worse: the count drains while the device is away, so the deletions and the ransom note that were to be discarded reached everyone. Comparing the queue's age with the order's missed a repeated order, and trusted clocks.
- **Cost:** One more small write to the index with each commit, and one more request with each try of a stopped device. An approved deletion that is sent again gets a threshold further before it needs approving again.
- **Left:** A device that lost its index, and has committed nothing since, cannot tell. What it has queued then goes to quarantine.
- **Tests:** `TestARestoredStopTakesNoLaterWork`, `TestARestoredOrderTakesNoLaterWorkThoughAnotherStopFollowed`, `TestARestoredOrderToDiscardIsObeyed` (test/backup).
