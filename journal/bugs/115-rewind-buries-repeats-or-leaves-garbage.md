# A rewind buried a directory, applied twice, or left garbage with exit 0

- **Found by:** Models testing names and the console, and the manual.
- **How it showed:** A directory that was moved aside and then deleted had its grave under the scratch name, so `restore` could not find its files. Two previews of one rewind each added a revision to every file. A file that kept a sick device's bytes under a colleague's save was named, with exit 0.
- **Cause:** A deletion kept the file's last place. A plan's ops were not conditional. Being left was never a failure.
- **Fix:** A planned deletion's grave has the listed name. An op whose change has been made adds nothing, and is counted apart. A preview that has been applied says so. A rewind that leaves such a save exits 1. The scratch name starts with the file's own, in case a later change keeps it there.
- **Cost:** Format 5, and a field in `RewindStep`. A script that rewinds must expect exit 1 for such files.
- **Tests:** `TestWhatARewindMovesAsideIsBuriedUnderItsOwnName`, `TestTheSecondOfTwoListsOfOneRewindAddsNothing` (meta/folder), `TestRewindNamesWhatAColleagueBuiltOn` (test/apps).
