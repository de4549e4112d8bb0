# An ignored file was published as a conflict copy

**Found by** a model testing names and conflicts, and a model trying everyday programs.

**How it showed.** An editor had an ignored `.env` open when a synced file came to that name. Its next save went to everyone as a conflict copy. So did the next write of a program that had an ignored file open when another writer of it was killed.

**Cause.** "Ignored" was asked of the name that a save ended up with, and only of entries that the servers lacked.

**Fix.** A file that is written after it lost its name syncs or stays as its old entry did. A save to a synced file by a program that knows an ignored file at that path gets a parent that means "private", which follows it through drafts, renames and restarts as a stale save's parent does. `tryToPublish` is the one place that acts on it: the save gets a name of its own on this device, `status` says so, and the synced file comes back. Such a draft's blocks are not uploaded early.

**What else was considered.** Saving into the file that was moved aside. A patch made to the shared content would then have destroyed the only copy of the private one.

**Cost.** Each such save makes another local copy, until the program reads the file again. Offline, the shared file is absent until the device reconnects.

**Tests.** `TestAnIgnoredFileStaysWhenASyncedOneTakesItsName`, `TestAnIgnoredFileStaysWhenAnotherWriterOfItIsKilled`.

**What the seeded test found.** `TestNoByteWrittenOnlyToAnIgnoredFileIsInAnyRevision` leaked in over twenty of 150 seeds after the first fix, which knew an ignored file only by the entry that a program's record named.
Deleting or moving a file rewrites that record, and the ignored entry may be gone. So an ignored file now has a revision of its own in such records, and a save that is renamed to a free name is judged before its program learns of it.
Three seeds of 1,500 then leaked because a move or a deletion cleared that revision. Remembering the file in memory instead did not outlast a restart, so `seen` now keeps the revision.
Two more leaked because what the editor knew of the synced file under its backup name overrode what it knew at the path. With that mended, 6,000 seeds pass.
`TestAnEditorThatMovesAwayASyncedFileStillKnowsThatItsTextIsPrivate` keeps those five.
