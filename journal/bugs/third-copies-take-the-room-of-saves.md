# Third copies take the room that saves need

- **Found by:** A tester (a model), with `repair-takes-the-room-that-saves-need.py`.
- **Shows as:** Four disks are 60% full, and one is lost. Repair fills the others up to their reserves, and a save of 24 MiB then gets only its folder's share of those.
- **Cause:** A third copy may take any room outside the reserve, and never gives it back.
- **Weighed, without a trial:** Stopping repair one reserve earlier would pass this script, and refuse a save of 40 MiB in the same way, while more blocks had only two copies.
  The whole fix is to delete third copies for a save. Each server would have to know that the two others are sound and are not deleting theirs, and a mistake there loses acknowledged data.
- **Marked test:** `issues/refused-for-room/repair-takes-the-room-that-saves-need`.
