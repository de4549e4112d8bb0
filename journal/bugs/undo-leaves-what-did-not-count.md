# `discard --undo` left deleted what the brake had not counted

- **Found by:** A model reading the brake's fixes.
- **How it showed:** After a mistaken `rm -r` was stopped, `discard --undo` exited 0 and left `node_modules` and `site-packages` deleted. Reading for the same mistake found an older route: one's own files, if they went first.
- **Cause:** The undo went back to the first change that counted, and those do not count.
- **Fix:** From format 5, a folder's state keeps each device's *sweep*: its unbroken series of deletions, emptyings and replaced packages, at most 10 s apart. Harm that follows straight on is dated from the sweep's start. Any other save breaks a sweep, so going further back undoes no work. If nothing that counted got through, the stop reports the sweep's files, so that the undo is still offered.
- **A second route:** A model testing the operator's tools had a logger save ten times a second during the `rm -r`, and the undo exited 0 with 1,500 files still deleted. A broken sweep now keeps its count, less one for each other save. The stop reports that as earlier harm, so `--undo` exits 1 and shows the rewind that covers it.
- **A third:** A model reading that fix had `git commit` run meanwhile. A change by version control forgot the sweep, and now breaks it as any save does.
- **Rejected:** Dating by time alone, which would rewind hours of a job that deletes a temporary file every few seconds. Walking the log back at the stop, which makes one command's work grow with the deletion.
- **Cost:** Up to eight small records in a folder's state, which each commit writes anyway, and one more read for a deletion. A sweep is forgotten if eight other devices begin one in the folder before the harm does. A deliberate deletion under 10 s before the harm is undone with it.
- **Test:** `TestHarmBeginsWithTheRemovalsThatLedUpToIt`, `TestRemovalsAmongOtherSavesAreReportedAsEarlierHarm` and `TestRemovalsBeforeAChangeByVersionControlAreReportedAsEarlierHarm` (meta/folder). The script that showed it passes on the real programs.
