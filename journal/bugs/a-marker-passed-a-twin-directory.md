# A marker passed a directory that both devices had made

**Found by** a tester, a model. The sixth release has it too.

**How it showed.** Two devices ran `mkdir -p out`, and one's was still queued. That one showed a colleague's marker while `out/frame` gave `ENOENT`, for 0.3 to 0.8 s.

**Cause.** A queued directory joined its twin only on a timer, and a level at each tick.

**Fix.** An update whose directory is kept out joins the twins, level by level, before it shows.

**Cost.** A pass over the queue for each level of such an update. Other updates pay one look at a map for each directory.

**Test.** `TestADirectoryJoinsItsQueuedTwinBeforeALaterMarkerShows`.
