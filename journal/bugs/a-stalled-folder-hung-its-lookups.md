# A stalled folder hung its lookups

**Found by** the full test run, in which a script of `issues/device-stalls` sat in `stat` for over an hour.

**Cause.** Its stack was in `awaitNames`, which waits without end while a folder is being changed out of order. That this condition held is from reading.

**Fix.** That wait ends after a minute. The stall itself is still open, and past the minute a program can see the folder out of order.

**Test.** That script, which stays marked. With the fix it reaches its verdict, in 187 s: each lookup there still takes the whole minute.
