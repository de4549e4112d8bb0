# A deletion erased what a colleague had moved to safety

- **Who found it:** models testing names, everyday use, and the operator's tools.
- **How it showed:** an offline `rm -r` erased a directory that had been moved away. So did a deletion after the deleter's own edit or rename, or after `drop-history`. If the deletion reached the servers first, the move was dropped.
- **Cause:** the shard compared only the file's own place with its parent revision's, and only while it had that revision.
- **Fix:** each node keeps the position of its last move, and of the last by another device. A deletion says how much of the log its author showed when the name went, and is dropped if the file or a directory above it was moved since.
  A move of a deleted file or directory brings it back. A device that learns of a deletion beneath a directory that it is moving moves that entry too.
- **What failed:** the first version undid every deletion beneath a moved directory. A model that tested it got git's `index.lock` back, and half of a `mv`. A move now keeps only files older than itself, and a deletion that is half of a rename or a replacement follows it.
- **What came back needlessly:** if the mover was the one offline, the source of a colleague's rename over another file. The mover now leaves a deletion alone if its author has just written the same bytes over another file.
  And the old files of a directory that was deleted and made again. Their queued deletions now name that directory, and moves from above it do not count; in the other order the shard sees that a new directory stands in. A move of that directory itself still keeps them (`TestAMoveOfADirectoryBringsBackNothingThatWasReplaced`).
- **Made again at once:** a directory that is made again within 400 ms is the same directory, so that a package's save keeps its files' history. The log then holds only deletions beneath a move, which were undone. They now follow the move, as the new files do. Marking them as remade alone would have mixed old and new if that directory itself moved (`TestADirectoryThatIsMadeAgainAtOnceRegainsNoFilesByAMove`).
- **What is left:** a mover that learns of a rename from a snapshot may still get the duplicate.
- **What was rejected:** having the shard revive a moved directory's contents. That is one command whose work grows with the tree or the log.
- **Cost:** shard format 5. Renaming a directory now undoes any deletion in it that races the rename. What a directory's move brings back follows in a later commit, from an upgraded mover. A file whose history was dropped cannot come back, and `status` says so.
- **Tests:** `TestADeletionNeverBeatsAMoveThatItHadNotSeen`, `TestADeletionHasNotSeenAMoveThatArrivesWhileItSettles`, `TestADeletionIsDroppedIfItMissedAMoveAbove`, `TestAMoveUndoesADeletionThatCameFirst`, `TestAnOpWhoseParentHasExpiredUndoesNoMoveOrAttribute`.
