# A byte order mark made a second group

**Found by** a model tester.

**How it showed.** `xargs vouch admin group add <groups.txt`, with a list from Excel, made a group that looked like the real one.

**Cause.** The mark is neither a space nor a control character.

**Fix.** Administrators' commands drop it from the start of each argument. Refusing it on the servers would have changed how old logs replay.

**Test.** `issues/untrue-commands`.
