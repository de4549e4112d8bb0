# An open gave `EIO` though its file had come whole meanwhile

- **Found by:** the independent check, at seed 9435, played again.
- **Showed as:** an open of an arriving file began 10 ms before all servers lost power, and failed 3 s later. Two seconds after that, still offline, the file read whole.
- **Cause:** the open fetched the first block for itself, since the download waited behind an earlier revision's. The download ended meanwhile and gave the file a new body. When the open's own fetch failed, the file had no reason to go back, and the error stood. A read did the same.
- **Fix:** a failed first block fails an open only while the file can still go back. A read that fails on a body that has since been replaced is tried on the new one.
- **What failed:** a first test had no earlier revision, and passed without the fix: a call shares a download that is under way.
- **Left:** such a read still waits for its own fetch to end, which in an outage can be ten minutes.
- **Test:** `TestACallWhoseFetchFailsTakesTheDownloadThatHasEndedMeanwhile`.
