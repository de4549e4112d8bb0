# News waited behind a large backlog, or a lost index

- **Found by:** The benchmarks of catching up, and a model reading their journal.
- **Showed as:** A device that came back to 200,000 new files showed a later save after 8 s, and after 11.5 s on an overloaded machine. With a lost index, calls waited 22 s for a list of a million files. `status` said nothing.
- **Cause:** A device takes in a folder's log in order, at 27 µs a file.
- **Tried:** On paper only, showing new revisions ahead of the backlog. A new revision may be a marker for files that are still in it, or lie in a directory that it moves, so that would break promise 7. Reading the log faster moves the limit, and does not end it.
- **Fix, in part:** The device's own processor is the cause, so it [says so](122-slow-device-does-not-say-so.md) in `status` after 10 s. The save is still late, and that is a known issue.
- **Tests:** `TestADeviceThatCatchesUpForLongSaysSo`, and the marked test of a lost index in `device/files/open_arrivals_test.go`.
