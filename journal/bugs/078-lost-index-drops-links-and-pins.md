# A lost index dropped ignored links and pins

**Found by** a model testing the client's bytes and its disk.

**How it showed.** After a rebuild, a virtual environment had lost its links and empty directories, with no word anywhere. Pins were gone too, so the budget evicted what had been pinned.

**Cause.** The survey took only regular files, and the mirror removed the rest. Pins were only in the index.

**Fix.** Links and directories under `files/` that the rules ignore are adopted like ignored files. Each `pin` and `unpin` leaves an empty file under `pins/`, from which a rebuild restores the choice.

**Cost.** A pin made by an earlier release is not recorded until it is made again. **Still open:** a state that is put back from a backup drops edits in place that were unsent, and a lost index drops the last seconds' moves, without a word. Neither was attempted. `TestAMoveJustBeforeTheIndexIsLostIsKeptOrReported` shows the second.

**Tests.** `TestARebuildKeepsIgnoredLinksAndEmptyDirectories`, `TestARebuildKeepsPins`.
