# A touched file kept its content past a marker

- **Who found it:** the fleet's checker, in one of three peaks on crowded machines, on the busiest full device.
- **What happened:** the device's own touch of a file was queued. It learned of a colleague's new content for that file, and for at least 0.4 s showed that colleague's later files while the name still gave the old size. That breaks promise 7.
- **Wrong guess:** that a lookup does not wait for content which goes beneath a queued touch. Such content shows at once, before its bytes.
- **Cause:** the device read the log 4 s late, so the touch had most likely been answered by then. `mayGiveWay` refuses an answered op, on the assumption that the log is about to reach it. Meanwhile the log shows everything else. A move and a lost save do the same.
- **A second way in:** nothing gives way during the catch-up that precedes a device's first change after an outage.
- **Tried first:** [a patch](a-touched-file-kept-its-content-past-a-marker.patch) counted an answer only once the log had reached it, in `mayGiveWay` alone. `drain` then spun for ever. `giveUpDeletion` still went by the answer, which probably had it end a defeat that was at once noted again.
- **Fix:** one rule, everywhere: an op has landed once the log that the device has read holds it. Until then it is like one that was sent, and gives way. A catch-up is no exception. There a save is not yet flagged as a copy, so it still merges with an equal one further on, or brings back a file that was deleted.

## A name was absent between two files

In the same run an exclusive creation failed with "file exists", after a lookup had found nothing. The error is right, and the lookup was wrong: the name had a file before and after, and nobody deleted either. So the checker's `nameArrived` is not too narrow.

A colleague had renamed a file to a name that this device had just used for a new one. The device also had two lost saves of the renamed file queued. The first one's answer set `Landed`, which stops a file from following a move until its queue is empty. The new file stepped aside all the same, and the name stayed empty until the second answer.

**Fix:** only a file that was moved *here* becomes its conflict copy in place. Any other follows its original. And a file gives up its name only once the winner can take it.

## A deletion beside a change that waits

A device that had moved the file, deleted it or set it aside did show the deletion, and never said so. Full and light devices now tell the checker, which is unchanged.

## Left

- A waiting save keeps its file under its name, though a colleague has deleted that. If it then brings the file back, it was the later revision all along. If a third person's save does so first, the deletion was never shown: `TestAWaitingSaveHidesNoDeletionThatItDoesNotUndo`.
  Moving the file aside after some seconds would show it. But its author's next save would then make a second file, and a needless conflict copy, whenever only two people are concerned. Not built.
- In a run of `gateways-restart.toml` a replacing save failed with "no such file". It was not traced; the gap would explain it.
