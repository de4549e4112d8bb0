# A slow save showed a gap

- **Who found it:** a model that tried the faults which the journal admits.
- **How it showed:** an editor moved its file to a backup name and rendered for 8 s. Colleagues had no file for 3 s, and its history began again.
- **Cause:** the move waited 5 s at most, since later changes and colleagues' revisions wait behind it.
- **Fix:** it waits for up to 50 s while its program works, unless one of those, or `vouch wait`, does wait for it.
- **Cost:** a busy program's lone rename to a backup name, of a file that it has read, can be 50 s late.
- **Twin:** past either bound, the calls are those of a job that renames each input to `NAME.bak` for good and works on.
- **Test:** `TestAProgramThatRendersForLongShowsNoGapWhileNothingWaitsForIt`.
