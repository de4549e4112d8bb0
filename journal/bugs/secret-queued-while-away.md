# A rule did not stop a file that was queued while its device was away

**Found by** a model trying everyday commands, in two finds.

**How it showed.** A colleague committed `*.key`, and a paused device then wrote `deploy.key` and published it on resuming. On a device with no gateway in reach, not even its own new rule, or a move to an ignored place, stopped a queued file.

**Cause.** The queue left as soon as there was a connection, before the log was read. And in an outage the sender took commits and sat on them, so their ops counted as out, which nothing takes back.

**Fix.** After a start, a pause or an outage, a folder with something to send asks for its log's head. No new file leaves, nor its blocks, nor any later op, until that much is learned and the rules are read. The wait ends after 30 s without progress, or ten minutes in all, so that rules which cannot be fetched stop no device. The sender takes no commit without a connection, and gives back those that are out once the device counts as offline.

**Failed attempt.** Having the core refuse commits while offline hung the tests that carry one by hand. The syncer knows of a lost connection 3 s sooner anyway.

**Cost.** A round trip for the first new file in each folder after an absence, and however long the catch-up takes. A file can still leave if the wait is given up, if it was saved and matched in the seconds before a silent link was seen to be dead, or if the rules can only be shown after this device's own ops: both made that directory, or both changed those rules.

**Tests.** `TestAColleaguesRuleStopsWhatWasQueuedWhileAway`, `TestAQueueWaitsInOrderUntilNewRulesCanBeFetched` ([since changed](queued-text-left-though-it-was-made-private.md)), `TestACommitStaysWithItsCoreDuringAnOutage`.

## Its name is filled at once

**How it showed.** During a pause, `mv s priv/; echo public > s` sent the first `s` into history.

**Cause.** The new file continued the moved one, and so kept its queued ops.

**Fix.** A file that has never left, and is moved to an ignored place other than as a backup, is taken back before its name is reused. It costs nothing.

**Test.** `TestAQueuedFileThatIsMovedToAnIgnoredPlaceStaysThoughItsNameIsFilled`.

## Open: its directory is moved into a rule's reach

With a rule `/app/settings`, a queued `new/settings` leaves after `mv new app`. Comparing the queue's matches before and after each directory's move, as a change of rules does, takes time that grows with the queue times the moves. Taking back all that match afterwards would also stop losing saves and work that is sent again after a restore. Neither was built. `TestAQueuedFileStaysWhenItsDirectoryIsMovedIntoARulesReach` is marked.

At first only the new file and later ops waited. A deletion then left ahead of the file that took its name, where one commit had carried both, and
`TestAPowerCutAfterADownloadLeavesTheNameInPlace` failed one run in three. The ops before a new file now wait with it.
