# A small commit ran every metadata server out of memory

**Found by** a model testing the storage servers, and another reviewing the design.

**How it showed.** A hundred touches of a sparse 1 TiB file, in one commit of a few kilobytes, ended all three servers, and again at each start, since the entry was in the log. A follower that caught up on 900 single touches died the same way.

**Cause.** A move or a touch repeats the file's hashes in its revision: 8 MiB. Every limit counted what a command *says*, and none what it *writes*. That was held four times over: in the transaction's arena (and in each copy that the arena outgrew), in Pebble's batch, in the result, and in values that one small field pointed into. A whole backlog shared one transaction.

**Fix.** Nothing that a command does has changed, so the same fix applies a log that already holds such an entry, in any format.

- A transaction ends between entries once it has written 8 MiB.
- Past 32 MiB in one transaction, values go to a compressed file. The transaction is then committed as table files, which Pebble ingests atomically. A batch cannot pass 4 GiB, and one commit can write 8.
- A result keeps 32 MiB of revisions. Past that the leader drops its followers, which read the log by pages.
- A large record is decoded into copies, so that keeping its id does not keep its hashes.
- The largest command is 24 MiB, since an edit of a 1 TiB file names each block twice.

**The same mistake elsewhere.** A rewind's plan held every revision's hashes: it now plans with digests, and each page gets its lists as it leaves. A page of a search is bounded by bytes. A long read ends when its caller has gone. The console's rewind has blocks reread 64 at a time, and `fsck` asks a server that runs out of time about two at a time, where it called it unreachable.

**Rejected.** Cutting a commit at a budget needs a new format, so it cannot apply an old entry, and it gives up the commit's atomicity. Revisions that point to their content would save the disk too, but every reader and expiry would have to follow the pointer, and an old entry would still need this fix.

**Cost.** No format or protocol. Reading a record of over 4 KiB copies it once more. Such a commit still takes its shard's time and disk in proportion to what it writes.

**Tests.** `TestAChangeLargerThanMemoryIsCommittedWhole`, `TestABacklogIsAppliedInSmallTransactions`, `TestAResultKeepsOnlySoMuchOfWhatItsCommandWrote`, `TestARewindPlansWithoutListsOfBlocks`, `TestASlowDiskIsAskedLessAtOnceAndNotGivenUp`.
