# An open missed its own device's save, after an old disk

- **Who found it:** the independent check, with the fresh seed 9302.
- **How it showed:** a device came back with an old disk. A program read the old revision of a file, and its save replaced the device's own later, acknowledged one. There was no conflict copy and no mark. History kept it.
- **Cause:** the device's last save counts as its own when sync brings it back, unless a program has been shown something else first. If that save came between a lookup and its open, the program was shown the old one too late to count. The record has no lookups, so that order is inferred: of four orders tried, only it gives this result.
- **Fix:** whenever an open shows what a file no longer holds, what it does hold counts as a colleague's. Programs that know it may still replace it.
- **Test:** `TestAProgramThatReadsAnOldDiskReplacesNoneOfItsDevicesLaterSaves`. Its two raced cases failed before.
