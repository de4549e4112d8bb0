# A recovery from before `empty` or `drop-history` brings back files that cannot be read

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** One metadata server was down for `folder empty`, and the other two then lost their disks. After `cluster recover` the files were back without their blocks. Reads failed with EIO, `vouch wait` never ended, and `fsck` exited 1.
After `drop-history` the same lasts only until the authors have sent their work again. A new save of the same bytes was whole, since a gateway looks for every block.

**Cause.** Blocks are collected once a majority has dropped their revisions, and a recovery may go on from a server outside that majority.

**Rejected.** Collecting only what every replica has dropped would keep `empty` from freeing room while a server is down. Deleting what lacks blocks would also delete files whose block servers are merely away.

**Fix.** `cluster recover` [repeats the lost orders](../decisions.md).

**Test.** `TestARecoveryBringsBackNoFileWhoseBlocksWerePurged`.
