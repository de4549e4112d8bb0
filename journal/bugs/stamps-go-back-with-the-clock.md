# A clock that went back in a restart confused what was saved first

- **Found by:** The fault campaign, at seed 140001952, in one run of four on two busy cores. Its stopwatch runs ahead of its clock.
- **Showed as:** A needless conflict copy of a file that nobody else had touched. The opposite error followed from the cause: a temporary file from before the restart silently replaced a colleague's later save.
- **Cause:** The index kept the latest stamp of an arrival, for the next run to go on from, but not the stamps of files that were begun here.
- **Fix:** It keeps the latest stamp of any entry that it records.
- **Cost:** One more lookup for each recorded entry.
- **Test:** `TestWhatArrivesAfterARestartIsNewerThanAnEarlierSaveThoughTheClockWentBack`. The seed then passed 40 runs of 40.
