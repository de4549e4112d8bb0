# A directory that a device had removed showed again

- **Found by:** `TestMountBehavesLikeAPlainDirectory`, once, on a busy machine.
- **Showed as:** A directory was made and removed, and was then there again until its deletion came back through the log.
- **Cause:** Sync installed the device's own directory from the log while its deletion was queued. By reading, that is when the servers know it by another id than its ops do, so no queued op held it back. It also shows without the log answering ops, so it is older than that.
- **Fix:** A directory of this device's does not arrive at a place that one of its queued deletions frees.
- **Test:** `TestANameThatADeviceRemovedStaysAwayHoweverLateItsOpsReturn`. Its seeds 1, 14, 17 and 39 failed, among others.
- **Left:** Only the front of the queue is searched, so it may still show behind a long backlog.
- **A lead, by reading only:** An entry learns its other id from its op's outcome, and `files/outcomes.go` hands its queued ops to that id only if it still has a place. A removed directory has none, so its deletion holds nothing back.
  A rule would hand them over regardless, and must also cover a revision that comes before the outcome.
