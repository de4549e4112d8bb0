# A client mounted through a link could not unmount

**Found by** a model testing the guards.

**How it showed.** As root, SIGTERM ended with "invalid argument" and left a dead mount.

**Cause.** The unmount follows no links, and was given the path as written.

**Fix.** It gets the real path, as clearing a dead mount did already.

**Killed with its guard.** A thread that dies inside a notice keeps the connection open, and the notice waits for a program that waits for the client. The wait was long only behind a slow read, so a notice that drops pages now waits for the file's reads in the client, before it enters the kernel. The guard no longer has `vouch` in its name, so `pkill -9 -f vouch` spares it.

**Left.** A read can begin just after that check, and a name's notice waits for a lookup in the same way. No fix seems possible from inside the killed group. A cloned descriptor for notices does not help, since the kernel ends unread requests only when the last one closes. Its request time-out would also end a wait for a lock. No test can hit that moment.

**Closed as not shown.** The client and its guard were killed together 71 times at a load of 300, while four programs read files that a colleague kept replacing and renaming. Every reader was freed. If it does happen, starting the client frees the mount.

**Cost.** Pages of a file that is being read are dropped a little later.

**Test.** `TestASlowReadEndsThoughTheGuardIsKilledToo` and `TestAClientMountedThroughALinkUnmounts` in `test/kernel`.
