# A block server that had crashed copied freed garbage back

**Found by** a model testing the storage servers.

**How it showed.** A server crashed, a folder was emptied, and a minute later the server returned and gave the others their copies again.

**Cause.** Repair copied whatever it held. The others remembered a delete for only a minute.

**Fix.** Before it copies a block, a server takes the collector's steps: it reads the shard's floor, and leaves out the blocks that are stamped lower and that no revision names. A commit has to stamp such a block again, which brings it back to repair.
In doubt a block is copied. A draining server copies everything, or its garbage would hold up the drain.

**Rejected.** Remembering deletes for longer: any bound in time or keys is passed by a longer absence or a larger folder.

**Cost.** A call to each shard for a batch that lacks copies, and two seconds for it while a shard is stopped. An upload that a collection has overtaken gets its third copy only once it commits.

**Test.** `TestAServerThatWasAwayCopiesNoFreedGarbageBack`.
