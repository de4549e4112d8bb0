# `backup` failed while added metadata servers were not yet running

**Found by** a model testing the operator's tools.

**How it showed.** Three servers were added and not started. Saves went on, and `backup` exited 1 after 30 s.

**Cause.** It asked only the servers where the map wants a group, and the group had not moved there.

**Fix.** It goes on to ask the other metadata servers.

**Cost.** None.

**Test.** `TestABackupIsTakenWhileAddedServersHaveYetToStart`.
