# A disk from a rehearsed restore made blocks uncollectable

- **Found by:** A model testing the operator's tools.
- **Showed as:** A spare that had served in a rehearsal joined the real cluster with its data. Even after it was removed, `folder empty` freed none of the blocks that it had held.
- **Cause:** A restore shares its cluster's label, and stamps copies far above any floor of that cluster. Repair passed the stamps on.
- **Fix:** A block server refuses a disk whose last map is of a later restore than its own cluster's. The disks of an earlier one are still taken, since a restore may keep them.
- **Left:** A disk whose index is lost has no map, and is taken.
- **Test:** `TestADiskOfALaterRestoreIsRefusedAndOneOfAnEarlierIsTaken` in `internal/blocks`.
