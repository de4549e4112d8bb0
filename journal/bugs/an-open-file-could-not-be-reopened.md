# An open file could not be reopened after a revision

**Found by** a model testing the device client.

**How it showed.** `cat /dev/stdin` and `echo >>/dev/stderr` gave `ESTALE` once a colleague had saved the file.

**Cause.** A replaced node refuses opens, so that the kernel looks the name up again. A link in `/proc` leads to the same node each time.

**Fix.** A thread's second open of the same stale node is let through, while something has that node open.

**Cost.** None.

**Test.** `TestAnOpenFileCanBeOpenedAgainAfterARevisionReplacesIt` in `test/kernel`.
