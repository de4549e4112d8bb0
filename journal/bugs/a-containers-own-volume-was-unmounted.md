# A container's own volume was unmounted, and its writes were shared

**Found by** a model testing the manual's contracts.

**How it showed.** A container had `-v film:/film -v private:/film/keys`, or a file of its own over one of the folder's. The inner mount vanished, and what the job wrote there reached everyone.

**Cause.** Linux unmounts all that is on or beneath a name which it finds to be out of date, in every namespace.

| What made it so | Fix |
|---|---|
| After a crash, the keeper refused the name's lookup | It confirms the names in the ledger, for no time, so any use of the folder's own file is still refused |
| A folder's rename dropped the old name. So could a directory's move, if its notice was sent before the news of the move | `DirectoryMoved` itself lets the old name expire, and nothing drops it |
| A restart gave every closed file a new node | Each unchanged file that the kernel has is revived |

**Rejected.** Answering with `ENOMEM` or `EINTR`, which the kernel does not take for an absence. One misleads, and programs repeat the other for ever.

**Cost.** A restart finds each of the kernel's files in the index, as it did its directories. The keeper searches the ledger for each lookup.

**Tests.** The scripts of `issues/container-volumes`.

**Open.** A colleague's save or deletion of the covered name still unmounts it: `contracts/colleagues-save-drops-a-containers-own-file`. A new revision needs a new node, since open files keep theirs.
Sparing covered names means reading every namespace's mounts before each arrival, and holding back a revision that others on the machine must see.
