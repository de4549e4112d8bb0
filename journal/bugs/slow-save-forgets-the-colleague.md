# After a slow save, a stale program overwrote a colleague's text

- **Who found it:** the fault campaign, with seed 88000241 of `-only editors`.
- **How it showed:** one editor read a colleague's revision, deleted the file, and took seconds to write the new one. Another on the same device, which had never read that revision, then replaced it with no conflict copy.
- **Cause:** a save inherits whose content it is built on from the file that it replaces. Once the deletion had been sent there was none, so the new file passed for the device's own.
- **Fix:** a path remembers the colleague's content that last left it here. A new file there is built on that, if its program had read it.
- **Cost:** the last 16,384 such paths, in memory only, so a restart in the midst of such a save still forgets.
- **Test:** `TestASlowSaveStillHoldsTheColleaguesContentThatItsProgramRead`.
