# The last check

A model that wrote none of the product listed what the brief and the manual promise, added [checks](../test/independent/README.md) for what had none, and ran them on the round's last build.

## The promises, and their verdicts

There were 50 fresh seeds of 90 s and 8 runs of 5 or 7 minutes, with 254,558 saves and 1,157,980 reads. **30 seeds and 2 long runs passed.** [Each is listed](fresh-seeds.md#the-last-check).
Fixes came during the check, so only 7 seeds and 3 long runs had the last build, and 2 and 1 of those passed. The machine's load was 200 to 650 on 28 cores for most, with all of CI beside them. A starved run makes about half as many saves.

| Promise | Rule or story | Judged | Broken | Verdict |
|---|---|---|---|---|
| 1. Saved means saved | The three rules of 1 | 1,854,380 | 1 | **Broken once:** a save is in history only under its temporary name |
| 2. One chain | The five of 2 | 770,594 | 7 | **Broken:** three overwrites of a device's own save after an old disk, and one needless copy. None of a colleague's |
| 3. No poison | The four of 3 | 2,303,068 | 0 | Held |
| 4. In order | Reads never go back; own saves; `wait` and `log` are current | 1,875,142 | 2 | **Broken in one run:** a device's own replaced save showed |
| 4. Within 10 s | Reads | 257,151 | 0 | Held, on undisturbed devices |
|  | `wait` | 7,310 | 31 | **Broken in 15 runs,** on a saturated machine |
| 4. Devices end alike | That rule | 774,931 | 3 | Held where it was judged. Three runs never got that far |
| 5. Ninety days | The two of 5 | 246,311 | 0 | Held through collection with no grace. No 90 days passed |
| 6. Real work is kept | The three of 6 | 75,932 | 2 | Nothing was lost. Two needless quarantines |
| 7. Cause before effect | The two of 7 | 395,859 | 1 | **Broken once,** in the log. No read showed it |
| Nodes recover unaided, and commands answer | Three rules | 288,361 | 0 | Held |
| A mount gives no errors | That rule | 1,354,348 | 2 | Broken in one run |
| Healthy saves carry no mark | That rule | 185,070 | 13 | Broken in four runs |
| The web app, and links | Browsers | 10,572 | 0 | Held. A link's expiry, password and policy are not checked |
| Shares | Shares | 7,924 | 0 | Held |
| The past, and labels | The past | 1,083 | 0 | Held |
| History and rewinds | History | 1,473 | 0 | Held, for a few files |
| Declared outputs | Outputs, new | 522 | 0 | Held |
| Names on demand | `-vast`, new | 294 | 0 | Held in two runs. Filling the folder can outlast the faults |
| Resumed and partial transfers | Transfers, new; files on demand; a large file | 1,804 | 0 | Held, but not asked of what came before its commit |
| The vault | The vault and `-vault`, new | 6,554 | 2 | Held. Both failures are the lab's full disk |
| Access ends in 5 s | Permissions, a lost laptop, sites, people | 3,863 | 0 | Held |
| The rest of the manual that has a story | The other stories | 13,192 | 0 | Held |

[What the check leaves out](../test/independent/README.md#not-checked-here) has no verdict here: the brake, locks, quotas, and every figure of scale.
A build that ignored `.vouchoutputs`, and whose `backup` did not wait, failed the stories of outputs and of the vault. No fault was planted for names on demand.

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

The checker so has two new allowances, for the pause and for an unseen end. A second model read those, and the two changes to the workload.

**A wrong guess:** that the marks after power cuts came of this round's fewer fsyncs. A build that printed each stored suspicion at the start showed one editor's, shared among twenty files.
That is worth knowing on a farm: a dispatcher that reads a running editor's unsynced, shorter save and pipes into its jobs has their last minute's outputs marked after a power cut.

## Found on the last build

| Seeds | Showed | Cause | Now |
|---|---|---|---|
| 21107, and by its record 22006 | After an old disk, a program replaced its own device's later save, unread and with no conflict copy. History kept it | The product. An open by a program that is stale only begins a *rereading*, which does not count as being shown the old content. The later save then arrives as this device's own, on which nobody is stale | Fixed after the freeze, by one line: it counts. `TestAJobThatReadsWhatAnOldDiskShowsReplacesNoLaterSaveThatComesMeanwhile` |
| 22042 | **Such an overwrite again, on the last build** | Read from the record. After two old disks in a row, a program found no file and made one. The next read that and replaced it, and its save landed on an earlier one that neither had read. History kept it | Open, with no test |
| 22042 | **An append entered the log before a save of 800 KB that had closed 12 ms earlier,** on a device with no faults | Not traced | Open, with no test |
| 22032 | A save that `wait` vouched for is in history only as `f.tmp…`. Its new name was swapped with the next save's 200 ms later | As [seed 9833](bugs/found-by-ninety-three-seeds.md#open), by its record | Open, with no test |
| 22103 | A device showed a save of its own that its next had replaced | Read from the record. Three queued saves lost to a colleague's, which was then deleted. The first two won after all, and the third waited for the block servers. Two tries did not repeat it on a simulated clock | Open, with no test |
| 15 runs | `wait` took over 10 s | Most name a backlog of saves. Those that were looked at follow the burst and the blackout. They were not run again on a quiet machine, or on the last release, so the load is only presumed to be the cause | [Known](../docs/known-issues.md#stalls-errors-and-lateness) |
| 22016, 22039, 22202 | Healthy saves were marked, since they "may be a copy of a file that was held" | [The rules](../internal/device/programs/README.md) mark each later save of that file's size once the two cannot be compared. In 22016 its `store` was lost. The other two were not traced | Open, with no test |
| 22104 | A shorter save was marked, after an append that a kill cut and four failed reads | The rules seem to mean that. The checker was left as it is | |
| 22017 | `EIO` for 14 s, after a `store` was lost with unsent saves | As seed 9844. Some block server was out for most of that time | Open, with no test |
| 22203; 22041 | A needless second conflict copy after a kill; two healthy revisions quarantined after an old index | Like open faults, and not traced | |
| 22003 to 22005 | No history was judged | The check. The vault's story took over three minutes, and the devices gave up waiting for it | They no longer wait for it |
| 22102, 22105 | A rehearsal's `fsck` found blocks with under three copies | The lab. Its three servers share a disk of 8 GB, which filled. The history, and the revisions that were read, were right | `-vault` is for 90 s |
