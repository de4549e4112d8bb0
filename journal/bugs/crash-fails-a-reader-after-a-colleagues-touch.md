# A restart failed open files whose bytes had not changed

**Found by** a tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a colleague's `touch` and a crash, a reader got EIO. | The ledger knew a node by its ctime, which moves without the kernel being told | It goes by a digest of the bytes. A stamp of the sixth release still matches | `transfers/crash-fails-a-reader-after-a-colleagues-touch` |
| After `cp -al` and `rm -r` of the copy, a handover failed the originals' programs | The ledger has one name for a node, and kept the removed one | It gets a living name at an unlink or a rename, and for each open file at a handover | `client/handover-fails-a-file-that-once-had-a-link` |
| A volume of one file ended at a restart, if it had been saved since its last `stat` | Only unchanged files were revived, and a save tells the ledger nothing | A file that nothing has open is revived whatever its bytes, and its pages are dropped | `contracts/restart-breaks-a-volume-of-one-file-that-was-saved` |
| So did one that a colleague had renamed, or whose second name they had deleted | Sync told the ledger nothing | After each notice about a file, the ledger gets a name that still leads to it | `contracts/crash-breaks-a-volume-that-a-colleague-renamed`, `contracts/restart-breaks-a-volume-whose-link-a-colleague-deleted` |

**Wrong guess.** The first fix went by the time of the last save. A link's rename moves that for one name only, which a tester showed with `transfers/crash-fails-a-reader-after-its-link-is-renamed`.

**Cost.** Each unlink, rename and notice about a file looks a name up once more, and each `stat` sums its file's list of hashes.
That takes 4 ns for a small file and 2.7 µs for one of 32 GiB, beside 74 µs for the count of its holes. It cannot wait for a restart, since a crash gives no warning.

**Still open.** A volume of one file outlasts a restart, which it did not in the sixth release. But a colleague's save ends it, as `contracts/colleagues-save-breaks-a-volume-of-one-file` shows. It gives the name a new inode, and the kernel cannot move a mount to that.
