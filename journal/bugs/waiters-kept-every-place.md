# Waiters kept every place

- **Showed as:** An uploader's connection dropped once, so eight blocks were announced twice. Every device of an office stopped downloading the file, and its reads hung.
- **Found by:** A tester (a model), with `office-hangs-when-blocks-are-announced-twice.py`.
- **Cause:** A prefetch has eight places. A fetch gives up its place while it waits for neighbours, and took one again before it ended. Second fetches of the same blocks had taken them all, and were waiting for the first.
- **Fix:** Only a fetch that has not begun waits for a place. One that comes back is counted at once, even past the limit, which then holds back new ones.
- **Weighed:** Dropping repeated announcements mends the script, but nine equal blocks in one file, or two uploads of one file, wait for each other in the same way.
  Having waiters step aside too leaves a read behind a fetch that is queuing for a place.
- **Cost:** Up to 64 fetches of one file, not eight, can turn to the servers together. The syncer's line for unawaited blocks still lets them go a few at a time.
  That line has no such fault: its places expire, and a read passes it.
- **Test:** `TestFetchesThatWaitForAnotherDoNotKeepItFromEnding`.
