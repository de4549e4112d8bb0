# A lost index dropped ignored links and pins

**Found by** a model testing the client's bytes and its disk.

**How it showed.** After a rebuild, a virtual environment had lost its links and empty directories, with no word anywhere. Pins were gone too, so the budget evicted what had been pinned.

**Cause.** The survey took only regular files, and the mirror removed the rest. Pins were only in the index.

**Fix.** Links and directories under `files/` that the rules ignore are adopted like ignored files. Each `pin` and `unpin` leaves an empty file under `pins/`, from which a rebuild restores the choice.

**Cost.** A pin made by an earlier release is not recorded until it is made again.

**Tests.** `TestARebuildKeepsIgnoredLinksAndEmptyDirectories`, `TestARebuildKeepsPins`.

## A state that went back dropped unsent work in silence

**Found by** a model reading the manual. An edit in place was gone after `drafts/` was put back, and a move after a crash that lost the index. `vouch status` was clean.

**Cause.** Every record of unsent work lay in the state directory and shared its fate. The list `waiting` is also synced, so it is written late, and it has only ops.

**Fix.** Each transaction notes how a file differs from the servers' in the device's directory in `/dev/shm`, which needs no sync. The index stores the last note's serial. A start that finds later notes lists them in `undone.txt`, through the rebuild if there is one. That also covers a state that is put back or lost whole, which nothing in it can show.

**What failed.** Quarantining by a new file's note, as by a listed save. A file that was renamed aside is such a new file, and its sent content was set aside.

**No fix is possible** for the bytes: putting a backup over the only copy destroys it. Only a second copy of every unsent byte, outside the state, could keep them.

**After a restart of the machine** nothing was said either. At first a clean stop copied the notes to `/var/tmp`, which missed a crash. Now they are written there from the start, unsynced.
We had rejected that because after a power cut they can be ahead of the index or behind the servers. The answer is to say less: notes that a crash and a restart have left name their work as possibly undone.
The cost is that those files' names lie on a disk outside the state. A snapshot of the whole disk [says nothing](../limits-of-going-back.md).

**Cost.** A few writes to memory for each save, and about 300 bytes for each unsent file, up to 8,192. A second reader added that bound: a long queue would have filled `/dev/shm`, and every save would then have written all the notes again.

**Tests.** `unsent_test.go` in `internal/device/files`, `TestUnsentWorkIsNamedThoughTheMachineRestartsBeforeTheStateIsPutBack` in `test/e2e`, and for a crash `TestAnUnsentEditIsReportedWhenTheStateIsPutBackAfterTheMachineRestarts`.
