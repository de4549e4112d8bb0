# Files on demand were lost when moved to an ignored place

**Found by** a model testing the client's bytes and its disk, and a model trying everyday programs.

**How it showed.** `mv footage local/` deleted the files for everyone and fetched nothing. Once history let go of them every read gave EIO, and `status` had been clean throughout. A link into an ignored directory did the same.

**Cause.** A move to an ignored place was a deletion plus a local entry that kept the body as it was, which here was empty.

**Fix.** Any ignored entry that lacks bytes is fetched, whatever its budget or choice, and is listed in the index and in `status` until it is whole. The deletion of the file that shares its body, and of the directories above that, waits meanwhile. Other saves do not. `wait` waits for both. A start also finds the files that an earlier release left in that state, and fetches what history still has.

**What else was considered.** Refusing the rename with EXDEV, so that `mv` copies: editors that move a file to an ignored backup name would fail. Holding the move itself: edits in the moved tree would still have been sent. The first table letter that I chose was one that each start erases, for an old format's sake; a test with a restart caught it.

**Cost.** Colleagues see the file until the mover has it, and for good if it never fits. If a new file takes the old name meanwhile, the old content is only in history until the download ends.

**Tests.** `TestAFileOnDemandIsFetchedBeforeItIsDeletedForAnIgnoredPlace`.
