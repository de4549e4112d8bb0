# An ignored step hid a held source

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** `table` was held. `sort table >table.sorted`, which is ignored, and then `gzip -c table.sorted >result.gz` replaced the good result for everyone, with no mark. Most builds have that shape.
- **Cause:** an ignored product had a flag that counted only if it was renamed or copied byte for byte. Its readers were left out on purpose, so that a cache would not hold all their work.
- **Fix:** such a reader has an intake that marks what it writes, except a file that it is editing. An ignored file with that mark is a product in turn, so any number of steps count.
- **Weighed:** holding. A `.pyc` or a tags file is the far more common twin, and no status names it.
- **Cost:** nothing on a device that has no trace. Otherwise a look at each opened file's flag and mark.
- **Open:** this ends an hour after the last hold, since a cache may never be made anew and would mark its readers' work for good. A stale product that is used later marks nothing: `TestAnIgnoredProductOfAHeldFileCountsLongAfterTheHold`.
- **Tests:** a route of `TestWhatComesOfAHeldFileIsHeldOrMarkedWhateverComesBetween`, `TestAnIgnoredProductOfAHeldFileMarksOnlyWhatMayBeMadeFromIt`, `issues/ignored-steps`.
