# A save on a full disk waited for the block servers again and again

- **Showed as:** With two of three block servers down, `cp` of 13 MiB into 15 free had not ended after 100 s.
- **Found by:** A tester (a model), with `save-stalls-while-block-servers-are-down`, which is the test.
- **Cause:** Each look at the disk asked the servers what could be evicted, and waited 20 s for nothing.
- **Fix:** After such a wait, writes ask no more for five times as long, or until an upload gets through. They go on as they do offline.
