# Work on the last whole revision replaced the newest after a failed reading

- **Who found it:** a model testing [the fix for that file](last-whole-revision-vanishes-with-its-file.md).
- **How it showed:** offline, a program read the stand-in, tried the real name, got `EIO` part of the way, and saved. That replaced the colleague's revision with no conflict copy.
- **Cause:** a stale program has read a file once it passes 128 KiB, and the first 4 MiB were on the device.
- **Fix:** a read that fails takes the reading back, until one reaches the end. And once the stand-in has been seen, writing over the file is a conflict copy whoever does it, as deleting it and moving another over it already lost.
  That covers text that went out of sight, for as long as the device is offline.
- **Cost:** a program that means to replace the unreadable revision makes a conflict copy, as it would have if nothing had peeked.
- **Tests:** `TestAReadingThatFailsLeavesAProgramStale`, `TestNoProgramOverwritesARevisionThatNobodyHereCouldRead`.

A model testing that fix found that the reading still counted for a parent that took in the reader's output, and for a program that had read the file's end first. A failure now takes back both
(`TestAChildsFailedReadingLeavesItsParentStale`, `TestAReadingThatBeganAtTheEndAndFailedLeavesAProgramStale`).
