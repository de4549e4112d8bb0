# A save on a full disk waited for the block servers again and again

- **Showed as:** With two of three block servers down, `cp` of 13 MiB into 15 free had not ended after 100 s.
- **Found by:** A tester (a model), with `save-stalls-while-block-servers-are-down`, which is the test.
- **Cause:** Each look at the disk asked the servers what could be evicted, and waited 20 s for nothing.
- **Fix:** After such a wait the question is repeated in the background, and others fail at once until it is answered. Writes go on as they do offline.
- **Wrong at first:** Writes asked no more for five times as long as they had waited. A second tester brought the servers back, and a write failed on a disk full of files that could have made way: `nothing-makes-way-for-minutes-after-an-outage`.
