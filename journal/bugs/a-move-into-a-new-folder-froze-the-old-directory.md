# A move into a new folder froze the directory that it left

**Found by** a tester, a model. It came with 822962b8, which made a lookup wait for a new folder's list.

**How it showed.** While `mv shared/x film/` waited on a thin link, `shared` showed a marker beside the names that it had replaced, for 19 s.

**Cause.** A rename locks both directories before it looks its names up, and a locked directory hears no notice.

**Fix.** The kernel may not keep the attributes of a folder's top while its names are unknown, so every path through it asks for them, with nothing locked. A thread that is in a rename waits there.

**What failed.** Answering the lookup with `ESTALE`, and waiting in the kernel's second walk. `mkdir` and `ln -s` are not repeated after a failed lookup, and passed the error on. And a rename behind a waiting `ls` never came to its lookup.

**Rejected.** Having every request for those attributes wait: `ls -l` of the mount would hang until the list is whole.

**Cost.** Until a folder's list is whole, each path through it costs a request and a read in `/proc`.

**Tests.** `history/move-into-a-new-folder-freezes-the-old-folders-names`, `history/moves-beside-a-listing-of-a-new-folder` and `history/hidden-mv-into-a-new-folder-freezes-no-names`.

**Open.** A client that may not inspect a program cannot tell its rename from a `stat`, and knows only `mv`, by its name. `history/hidden-move-into-a-new-folder-freezes-the-old-folders-names` is marked.
