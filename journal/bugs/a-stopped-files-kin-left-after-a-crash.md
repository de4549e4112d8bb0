# A stopped file's kin left after a crash, or as the device returned

**Found by** `TestAPlantedSecretReachesNoServer`, a seeded test that plants a text in seven ways between restarts, and searches the servers' blocks and history for it.

**How it showed.** Offline, `sort f >t; mv t f; mv f private/` put the text in history as `t`, and a moved tree its directories' names.

**Cause.** What to search the queue for was only in memory for 200 ms. And the search missed a file whose deletion was still settling.

**Fix.** The traces are stored with the move, and such a deletion is queued at once. What version control wrote is no longer quarantined with them: a tester's repository had left 81 items.

**Test.** That one. It has no real servers or colleagues' disks: the scripts of `issues/queued-leaks` do.
