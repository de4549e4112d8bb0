# Five minutes at peak ended with saves unacknowledged

- **Found by:** The fleet, on separate machines whose block disks were 98% full. Up to three saves in each run also gave an error.
- **Tried:** `peak.toml` for its whole five minutes at `--scale 0.01 --full 6`, on one busy machine, once on a 16 GiB disk in memory and once on a 4 GiB one.

| Disk | Result |
|---|---|
| 16 GiB, 25% used at the end | Every promise kept. No save failed, and none took over 10 s |
| 4 GiB | Level for 285 s. Then arrivals fell from about 600 a second to 15, with the disk 94% full, and the run did not end |

- **Cause:** The second run looks as the fleet's did. Servers with no room [defer saves](../room.md), which wait on their devices, and the simulator waits for every save. So the disks were too small for the workload.
- **Since:** With room on its disks, [the day](../the-last-runs.md#the-day) had every save of its five minutes acknowledged. The failed saves were not seen at the small size. The checker now counts a failed save with no cause as a violation.
- **Tests:** Those of the reserve, in `test/e2e/room_test.go`.
