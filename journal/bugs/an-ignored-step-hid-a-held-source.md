# An ignored step hid a held source

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** `table` was held. `sort table >table.sorted`, which is ignored, and then `gzip -c table.sorted >result.gz` replaced the good result for everyone, with no mark. Most builds have that shape.
- **Cause:** an ignored product had a flag that counted only if it was renamed or copied byte for byte. Its readers were left out on purpose, so that a cache would not hold all their work.
- **Fix:** such a reader has an intake that marks what it writes, except a file that it is editing. An ignored file with that mark is a product in turn, so any number of steps count.
- **Weighed:** holding. A `.pyc` or a tags file is the far more common twin, and no status names it.
- **Cost:** nothing on a device that has no trace. Otherwise a look at each opened file's flag and mark.
- **Wrong first try:** going on for an hour after the last hold. A tester (a model) had healthy results marked after the table was accepted or made anew, since an incremental tool reads its old index and so passes the mark on.
- **Open:** a product does not know which hold it came of, so it counts while any file is held. One that is stale after a discard marks nothing (`TestAnIgnoredProductOfAHeldFileCountsAfterADiscard`), and by reading, an old one counts again during an unrelated hold. Both need the trace's id in the flag. Counting every product from before a discard was weighed: a `.pyc` is never made anew, so it would mark results for good.
- **The fix's own fault,** which another tester (a model) showed: a reader of the held file compiles a module, and the `.pyc` then marks the results of other scripts while the hold lasts. It is marked in `issues/needless-holds`. The fix stays, since the old bug let a half result replace a good one in silence.
- **Tests:** a route of `TestWhatComesOfAHeldFileIsHeldOrMarkedWhateverComesBetween`, `TestAnIgnoredProductOfAHeldFileMarksOnlyWhatMayBeMadeFromIt`, `issues/ignored-steps`.
