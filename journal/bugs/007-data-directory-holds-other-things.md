# A metadata server deleted a directory that it had not made

**Found by** a model testing guards and odd input.

**How it showed.** With `data = "/srv"`, the first start removed `/srv/incoming`. `/srv/damaged` would have gone as soon as the server was ready.

**Cause.** The store used common words as names in a directory that it does not own, and removed them whole.

**Fix.** They are `raft.incoming` and `raft.damaged`, beside `raft` and `raft.lock`. A `raft` that holds things, none of them a database's, is refused, since it could be set aside and deleted too.

**Rejected.** Refusing any directory that is not empty: released servers run on such disks.

**Cost.** The old `incoming` and `damaged` are left for the operator to delete.

**Tests.** `TestOtherThingsOnTheDiskAreLeftAlone`, `TestSomebodysDirectoryIsNotTakenForTheDatabase`.
