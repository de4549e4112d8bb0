# A client mounted through a link could not unmount

**Found by** a model testing the guards.

**How it showed.** As root, SIGTERM ended with "invalid argument" and left a dead mount.

**Cause.** The unmount follows no links, and was given the path as written.

**Fix.** It gets the real path, as clearing a dead mount did already.

**Tried, and left.** A mount can still be wedged until the next start if the client and its guard are killed together in the middle of a notice. Only a process outside that control group could abort the connection.

**Cost.** None.

**Test.** `TestAClientMountedThroughALinkUnmounts` in `test/kernel`.
