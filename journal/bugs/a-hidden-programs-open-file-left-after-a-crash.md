# A hidden program's open file left after a crash

- **Found by:** A run of the tests with `-as-user`.
- **Showed as:** A hidden program fsynced a file and closed one of its two descriptors. The client was killed, and the next one sent the file with no mark.
- **Cause:** The mark needed a descriptor that was seen to be open, and a hidden program's cannot be seen.
- **Fix:** Anyone may count them, as the size of `/proc/PID/fd`. Such a program has let go only if it has fewer than when it opened the file, and than at its first write.
- **Cost:** A `stat` for each open to write. A crash between a hidden program's last close and its release marks a healthy save if that has opened other files meanwhile, or before Linux 6.2.
- **Tests:** `TestAHiddenProgramHasLetGoOnlyOnceItHasFewerDescriptors`, `TestASyncedFileThatIsStillOpenComesBackFromACrashMarked`.
