# A queued deletion hid colleagues' conflict copies

- **Found by:** [a rehearsal of the day](../the-day.md), once in twelve runs. Its evidence file was enough to trace it.
- **Showed as:** two files of 2 KiB unreadable on one device for 9 and 10.5 s, as a zone fell silent. It had heard of both, and showed all that came with them.
- **Wrong guesses:** the machine's load of 360, and then a fetch that waited for a tracker in the silent zone.
- **Cause:** both were conflict copies of a file that this device had just deleted, and that deletion took 10 s to commit. A device keeps back its *own* copy while a deletion may follow the save into it. The rule did not ask whose copy it was, so a deletion behind a long upload hid them for as long. That broke promise 4.
- **Fix:** deletions, like edits, hold back only a copy that this device wrote.
- **Test:** `TestAColleaguesConflictCopyShowsWhileTheOriginalsDeletionIsQueued`.
