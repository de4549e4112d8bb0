# A restart held a save that was fsynced and closed

**Found by** a tester, a model, twice by chance in random upgrades.

**How it showed.** A SIGHUP within 250 ms of `dd conv=fsync` held its file as "being written". After a SIGKILL the same save was sent.

**Cause.** A released handle counts as open until its program's fate is known, and a restart holds what is open.

**Fix.** A synced draft whose handles have all been released is left to recovery, as after a crash. One that is not synced is still held, since recovery would take it for torn.

**Test.** `runbooks/restart-holds-a-save-that-was-fsynced-and-closed`. A test on the rig passed without the fix, so it was dropped.
