# Queued renames outgrew the client's memory

**Found by** a tester, a model, who renamed files offline until the client passed its container's limit.

**Cause.** Only a new draft asked whether the queue had memory left.

**Fix.** Every change of names or attributes asks, where it asks whether the index can be written. Deletions go on: they are bounded by the files that exist.

**Wrong guess.** At first both had one limit. A tester showed that this failed the rename that ends a save, or puts its backup back. Names now have an eighth more.

**Cost.** Each such call takes the core's lock once more.

**Tests.** `TestASaveThatHasBegunCanEndThoughTheQueueIsFull`, and `conceded/queued-renames-outgrow-the-memory`.
