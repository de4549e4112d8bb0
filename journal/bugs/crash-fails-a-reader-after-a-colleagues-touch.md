# A restart failed open files whose bytes had not changed

**Found by** a tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a colleague's `touch` and a crash, a reader got EIO. | The ledger knew a node by its ctime, which moves without the kernel being told | It goes by when the bytes were saved or came. A stamp of the sixth release still matches | `transfers/crash-fails-a-reader-after-a-colleagues-touch` |
| After `cp -al` and `rm -r` of the copy, a handover failed the originals' programs | The ledger has one name for a node, and kept the removed one | It gets a living name at an unlink, and for each open file at a handover | `client/handover-fails-a-file-that-once-had-a-link` |

**Cost.** Each unlink looks its name up once more.

**Still open.** A volume of one file outlasts a restart, which it did not in the sixth release. But a colleague's save ends it, as `contracts/colleagues-save-breaks-a-volume-of-one-file` shows. It gives the name a new inode, and the kernel cannot move a mount to that.
