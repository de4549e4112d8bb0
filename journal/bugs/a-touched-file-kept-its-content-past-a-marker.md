# A touched file kept its content past a marker

- **Who found it:** the fleet's checker, in one of three peaks on crowded machines, on the busiest full device.
- **What happened:** the device's own touch of a file was queued. It learned of a colleague's new content for that file, and for at least 0.4 s showed that colleague's later files while the name still gave the old size. That breaks promise 7.
- **Wrong guess:** that a lookup does not wait for content which goes beneath a queued touch. Such content shows at once, before its bytes.
- **Cause:** the device read the log 4 s late, so the touch had most likely been answered by then. `mayGiveWay` refuses an answered op, on the assumption that the log is about to reach it. Meanwhile the log shows everything else. A move and a lost save do the same.
- **A second way in:** nothing gives way during the catch-up that precedes a device's first change after an outage.
- **Tried, and withdrawn:** [a patch](a-touched-file-kept-its-content-past-a-marker.patch) counts an answer only once the log has reached it, and lets touches and moves give way during a catch-up. It fixed five of the test's six cases, all but a save during a catch-up. But `drain` then spun for ever in `TestASearchLetsNoMoveDeleteAColleaguesNewFile`, `TestRandomChangesConverge` and `TestRandomChangesWithUnfinishedSavesConverge`. That was not traced. `mayGiveWay` also guards `giveUpName` and `returnToName`, so try relaxing it for `takeContentBeneath` alone.

## A name was absent between two files

In the same run an exclusive creation failed with "file exists", after a lookup had found nothing. The error is right, and the lookup was wrong: the name had a file before and after, and nobody deleted either. So the checker's `nameArrived` is not too narrow.

A colleague had renamed a file to a name that this device had just used for a new one. The device also had two lost saves of the renamed file queued. The first one's answer set `Landed`, which stops a file from following a move until its queue is empty. The new file stepped aside all the same, and the name stayed empty until the second answer.

## Left

- That gap: `TestAFileKeepsItsNameUntilTheWinnerCanTakeIt`. Not tried: `giveUpName` could wait for the winner to be free to move, though a marker would still pass that move.
- The marker: `TestAChangeHereHidesNothingPastAMarkerWhileTheLogIsLate`.
- In a run of `gateways-restart.toml` a replacing save failed with "no such file". It was not traced; the gap would explain it.
