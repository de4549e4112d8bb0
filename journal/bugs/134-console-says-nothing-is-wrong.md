# The console said "Nothing is wrong" with damage in place

- **Found by:** A model testing the console in a browser.
- **How it showed:** Clear silenced a stop that came after the page was loaded. After Discard, the alarm and its link went before anything was undone. After metadata servers restarted, lost counts showed as none.
- **Cause:** Clearing took all of a device's stops. The only record of what got through was the stop. Counts are in memory, and did not say since when.
- **Fix:** The form names the stops and alarms that it showed: other stops stay, and another alarm refuses the form. In format 5 a stop that let harm through leaves a record, which is an alarm until a rewind takes in that device's work there, or it is approved or cleared. Counting the files undone was rejected, since one file can count twice, and some cannot be put back. The page says when its counts begin.
- **Cost:** A key for each such stop, and a scan for each commit of a rewind. `cluster status` exits 1 after a discard without an undo. [The lost count itself](restart-forgets-a-mass-change.md) was fixed later.
- **Tests:** `TestAnAlarmStaysUntilItsHarmIsSeenAndUndone` (test/e2e), `TestWhatGotThroughIsListedUntilItIsDealtWith` (meta/folder).
