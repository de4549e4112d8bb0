# The last check

A model that wrote none of the product listed what the brief and the manual promise, added [checks](../test/independent/README.md) for what had none, and ran them on the round's last build.

## Found before the freeze

These were the first fresh seeds on the rewritten code. [Each run is listed](fresh-seeds.md#before-the-last-freeze).

| Seeds | Showed | Cause | Now |
|---|---|---|---|
| 21012 | **A colleague's save was overwritten with no conflict copy** | The product. A device came back with an old index, and sent a late mark, which landed on that save. The newest revision was then this device's, so its editor, which knew a lost save, was taken to have missed nothing | Fixed: only a revision that wrote its content counts. `TestThisDevicesLateMarkOnAColleaguesSaveDoesNotMakeItThisDevicesOwn` |
| 21013 | **A killed writer's fsynced bytes were neither kept nor quarantined** | The product. The disk had been emptied, and then an index and `drafts` from before that were put back. That journal had counted further than the new one, so it did not seem behind, and what it did not name was swept up | Fixed: a stale index of another lineage than the stored files' casts doubt on the journal too. `TestABackupFromBeforeAnEmptyDiskTakesNoSyncedWork` |
| 21015 | **A new marker, and then the frame from before it** | The product, as in seed 9815. With its directory locked for 250 ms, the kernel kept the frame's name, and a replaced file stays openable for a second. The record does not show the lock, but a test that holds one failed 5 times in 5 | Fixed: such an open gets `ESTALE`, which the kernel answers by a lookup. `TestAFileInALockedDirectoryOpensAsNewAsItsMarker` |
| 21013 | An open gave `EIO`, 30 s after a start with an old index | The product. The rebuild took that long under faults, at a load of 450, and calls wait no longer | [Known](../docs/known-issues.md#stalls-errors-and-lateness), as lateness behind a lost index |
| 21012 | Saves were marked, on top of a colleague's whose editor had ended during a crash | The checker. The manual says so, and the rule's own premise is that the client ran | Programs record their ends. Only an unsynced save's, within a crash or 3 s before it, is excused |
| 21005 to 21010 | A download of 48 MiB that a crash cut came again whole | The product. A file that is fetched while its author uploads it has no name until its download takes it over, and only named ones are kept. It wastes a transfer, and loses nothing | Open, with a marked test. The story now pauses its device during the upload, so it judges only a download that began after the commit |
| 21004 | A healthy revision was quarantined from `moving/` | The product. A crash left a directory of plain copies between its two renames. `store` was then lost, so its links passed for strays | Open, with a marked test |
| 21001 to 21003 | Healthy files were marked, as following their job's held save | The workload. The agent is the parent of every killed writer, and moved files itself. The manual marks what such a job renames | A program of its own moves them. The rule is as it was |
| 21003, 21004, 21009 | After a power cut, most of a device's last saves were marked, the fsynced ones too | The workload. The agent reads every file, and gave each program its job on standard input. So each save was *made from* an editor's unsynced one, and shared its mark when that editor ended unseen | Jobs come on another descriptor. The rule is as it was |
| 21003 | `EIO` during a pause, from a file whose new revision was being read as the pause began | The checker. The manual says so | The allowance of `01c00e55` is back, with a record that passes and two that fail |
| 21002 | A deleted file came back in the share's story | The story. Its last read had come before the last save, so its deletion was rightly undone | It reads first, and claims what it finds |
| 21005 | `fsck` cannot check cold blocks in a rehearsal | A limit: a rehearsal has no keeper | The manual says what to run, and the story does |
| 21007 | A folder of 201,000 files was evicted as it was joined, and its names came all the same | The story. Those listings had been asked for already | The device has its budget before it joins |

A second model read the changes to the checker and its workload.

**A wrong guess:** that the marks after power cuts came of this round's fewer fsyncs. A build that printed each stored suspicion at the start showed one editor's, shared among twenty files.
That is worth knowing on a farm: a dispatcher that reads a running editor's unsynced, shorter save and pipes into its jobs has their last minute's outputs marked after a power cut.

## Found on the last build

| Seeds | Showed | Cause | Now |
|---|---|---|---|
| 21107 | After an old disk, a program replaced its own device's later save, unread and with no conflict copy. History kept it | The product. An open by a program that is stale only begins a *rereading*, which does not count as being shown the old content. The later save then arrives as this device's own, on which nobody is stale | Fixed after the freeze, by one line: it counts. `TestAJobThatReadsWhatAnOldDiskShowsReplacesNoLaterSaveThatComesMeanwhile` |
