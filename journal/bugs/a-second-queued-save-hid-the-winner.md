# A second queued save hid the winner

- **Found by:** Letting a waiting device's commits through one at a time. The earlier random test had let none through.
- **Cause:** When the log showed one of a device's revisions, every queued op of that file with the same name was taken for logged. That was meant for a move, whose revision may have another id. A logged op never gives way.
- **Fix:** Only a move is matched by its name, and only to a revision that changes the name.
- **Test:** `TestAQueueThatDrainsSlowlyHidesNoColleaguesSave`. 57 of 800 seeds failed before, and none of 2,500 after.
