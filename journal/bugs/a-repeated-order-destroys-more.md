# A repeated `empty`, drop or purge destroyed what the first never reached

**Found by** two models, one testing the operator's tools and one trying what the manual admitted.

| How it showed | Cause | Fix |
|---|---|---|
| After a rollback, new saves and a `drop-history`, a repeated `empty` deleted the new files for good | A rollback leaves no fork, and the search for where it happened took every expired position for shared | `Revision.Within`, which every order asks, also goes by the revision's own time |
| A member copied a render to another folder after the backup, and evicted both. The repeated `empty` destroyed the only copy | Only a move out of a folder left a trace in it | A repeated drop frees nothing that was current when the histories parted |
| A repeated rewind left a locked file, and the drop after it took the good revision | The drop assumed the rewind | The rewind's new record lists what it left, and the command names those files. A drop keeps everything after an order that failed, or a rewind that left more or was left out |
| A repeated purge took a save made since a rollback | A purge had no reach | It leaves a file with content that it never saw, names it, and fails |

**Rejected.** Never dropping after a repeated `empty`: after a recovery the blocks are gone, and `fsck` would fail until somebody dropped the revisions.
So the drop goes on past its reach while every block that it would free is on no server. Noting copies as moves are noted: a copy can be made by any program, by way of any disk.
Keeping later revisions of a purged file as a new file: they may be edits of the secret, which only a person can tell.

A folder's history is now read anew for each order. It had been kept across the folder's own drops, which failed the next order.

**Two more testers** then found a regression and six other routes.

| How it showed | Fix |
|---|---|
| The regression: after a rewind and a drop, a repeated purge took the rewind's revision for later work, and no load finished | A repeated order's revisions count as seen |
| A repeated purge destroyed an unsent save made since the first, and a later file of that name in quarantine | The purge says that it is repeated. A device then goes by its time, and sets a later save aside |
| A file was moved between shards while the backup ran, so that only the first folder's history had it, and a repeated drop took that | The drop stops where the backup began |
| A rewind to the time of an earlier one's revision undid that too, and one aimed at an administrator found nothing | A repeat has the author and the exact time of the order's first revision |
| One lost block, or a device that the backup lacks, failed a rewind at every load | That file is left and named. The check against typos is skipped |
| An order that fell during the backup could not be left out | The shard is asked, and not the control group's log |

**Cost.** After a restore, an emptied folder's last files take room until `drop-history` is run. A repeated drop reads the folder's retained history once.

**Tests.** The last five in `test/backup/repeated_test.go`, the last three in `decisions/decisions_test.go`, `TestARepeatedPurgeSetsAsideOnlyWhatWasSavedSinceTheFirst`, and the testers' scripts in `test/issues`.
