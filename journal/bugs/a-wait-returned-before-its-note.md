# A wait returned before its note was written

- **Showed as:** `TestAnEditorReplacesNoUnreadSaveThatAnOldDiskBringsBack` failed in 1 to 5 runs of 100.
- **Cause:** A note that a save has been sent is written just after its transaction. `wait` could return first, and a kill then left no sign that the state had gone on from its backup. The editor replaced its own device's save, as after any restart.
- **Fix:** Each round, which `wait` ends with, writes the notes that are due.
