# The vault

**Problem.** A backup goes through one machine. Measured at 215 to 650 MB/s, 2 PB would take 36 to 108 days to copy and about 160 to restore, unencrypted.
So at full size there was no backup.

**Chosen:** one encrypted copy in an S3-compatible store. The shard's row for each block holds its location, so loading the metadata restores the index,
and the counts of references say when an object is dead. Reed-Solomon across our own servers would halve the disk and still leave nothing after losing them all.
[Cold blocks](cold-blocks.md) has the dropping of local copies.

## Where the first design changed

The design had been argued and not simulated. Writing it down as a state machine, and then running it, changed these.

| First design | Hole | Now |
|---|---|---|
| A term is a number | A shard that goes back gives the same numbers again, and so the same names, keys and nonces | A term has a random salt, which is in each name |
| The shard refuses an old term | A late copy of a command of the *current* term can locate a block, saved again since, in an object that has been deleted | Commands are numbered within a term |
| A keeper stops if the shard has gone back | **Found by the simulation,** in 1 seed of 1,000. After a rollback within its term, a keeper passed queue positions that now held other blocks, which were then never uploaded | Each command carries the history marks of the pages that it rests on |
| A restore writes its owner, then lists horizons | **Found by the simulation,** in 1 of about 400. An empty mount point lists no horizon, so a restore took a point whose objects were gone | It first writes a harmless horizon, and refuses an empty listing |
| A bad object's blocks are found from its table | The table may be what is damaged | A walk over the shard's rows, which the first upload uses too |
| A purge reads the tables of all partly dead objects | Millions of requests | An object's row lists the folders of its dead records, and the audit reads those rows anyway |
| An audit adopts a stray from its table | A late delete could take what was adopted | A stray is retired, and waits a week like any object |
| A lost block stays in the queue | It blocks all behind it | It goes to the back, and keeps counting as lag |
| A file's blocks share objects of 32 MiB | The first upload must walk logs to keep files together, and edits leave large objects half dead | A block of 1 MiB or more stands alone. That is about 4.4 million more requests a day at full size, or $660 a month at S3's list price |
| A snapshot is one export, and changes carry values | No point could be made during the minutes of a 23 GB export | See below |
| A restore picks each shard's point that the control group's covers | Rival keepers leave points that were never acknowledged, and positions fall in a recovery | The first shard's keeper joins acknowledged points into one restore point |
| Objects are deleted by their position in the retired queue | Positions repeat after a rollback | By the shard's own clock, which only goes forward |
| Replaying the last uploads follows the load | An audit could take them for strays first | A restored shard begins no term until it has adopted them |
| Key, credentials and address are kept apart | A copy of a demo would write to the original's vault, and there were two files to copy | One file on each block server |

Rows that do not say otherwise were found by reasoning, before the simulation ran.

## Metadata: keys, not values

Replicas remember only which keys each command wrote, and values are read when a page is asked for. A base is then ordinary range reads at different instants,
made exact by the changes since it began. So nothing holds a snapshot open, a base is copied between points and beside them, and a command of gigabytes is paged like any other.
The leader pays a lookup for each changed key. Keeping values would save that, and was not built.

## The simulation

`TestTheVaultKeepsEveryRetainedBlockAndNoPurgedOne` runs the real keeper, shard, objects and points under collection's scheduler. It has up to three rival keepers, late and repeated
requests, patches, purges, dropped history, recalls, lost blocks, an empty mount point and forgetful leaders. A quarter of the seeds each add rollbacks, damaged objects, or restores
while the old clusters run on. A delete counts as done once it is sent. Points are compared with their groups key for key.
It has one shard, and its block servers are a map. Salts are random, so a seed does not replay exactly.

3,000 seeds pass. An earlier 3,000 found the note that passed for a wrong key, below. With patches, the two worlds that have real stores passed 540 and 180 seeds.

The `TestRemoving…` tests take 44 defences out of the source, in every run of CI. Seeds notice 33, all within 160. For the other eleven it runs the races that package `keeper` stages, at the cost of a build each.
Known seeds were the alternative, but any change to the code gives a seed another schedule.

Half the seeds now also aim faults at the moment between a decision and its act. With `-rare`, seeds are left to notice nine of the eleven:

| Defence | Seeds, before | With aimed faults |
|---|---|---|
| A restore checks the horizon | 200 | 40 |
| The owner is checked after the horizon; a move counts only under its policy | Not recorded apart | 40 each |
| Damage during a walk repeats it | Over 100 | 40 |
| A damaged object stays cold | Not in 1,300 | 40 |
| A command counts only in its history | About 1,000 | 200 |
| A stray is searched before it goes | Not recorded apart | 280 |
| A block that has moved is not lost | Over 100 | 480. It took 1,920 while one empty mount point excused every later recall |
| A command counts once | 2,500 | 920 |

**No seed notices the other two,** in about 1,600 each, and by reasoning none can. An audit need not begin with a term, since a keeper whose upload fails ends its term anyway.
And searching strays again only saves blocks whose object was being deleted at a rollback, of which nothing is promised. Both stay, as they are a line each.

## The acceptance tests

A model that had written none of the vault ran these again, at `5ebb6965` or just before, unless a row says otherwise. Those named `Measure` are in `test/vault`, and need `-measure`.
*Quiet* is a 32-core AMD EPYC virtual machine that ran nothing else. Each ran once, unless it has three figures.

| Step | Asked | Test | Result |
|---|---|---|---|
| 1 | The same answers from a directory and SeaweedFS | `TestEveryBucketGivesTheSameAnswers`, and each test that uses `buckettest.Each` | Passed |
| 1 | No content, name or hash in any object | `TestWhatEveryServerLosesComesBackFromTheVault`, `TestBlocksComeBackAndNothingShows` | Passed |
| 1 | Saves' p99 within 10%, up and cut off for ten minutes. Lag returns under 60 s | `TestMeasureSaves` | Met, [beside a control and with half the bytes in the outage](#ten-minutes-beside-a-control). While it catches up, 2.3 to 2.7 times the control's |
| 1 | 200 MB/s and 5,000 blocks a second, under 1.02 bytes for each | `TestMeasureAKeeper` | Quiet: 1,222 MB/s and 16,680 to a directory, 735 and 12,930 to SeaweedFS. 1.0075 |
| 1 | 3.2 times that on four times the servers | `TestMeasureKeepersScaling` | Quiet: 3.40, 3.31 and **3.11** |
| 1 | 1,000 damaged objects | `TestAThousandDamagedObjectsAreHealedOrNamed`, `TestMeasureAThousandDamagedObjects`, `TestNoDamageToANoteStopsAKeeper` | Passed on both stores. Quiet: replaced in 5.5 and 5.6 s |
| 1 | A purge during an upload, a recall and a rewrite | The simulation's `checkErased` and `recall`; `TestAPurgeReachesTheVaultOrNamesIt` and `TestColdFilesNeedTheVaultOnlyToBeRead` decrypt every object of blocks | Passed. Hashes and attributes stay in a base until the next |
| 2 | A million files, destroyed under load | `TestMeasureARestore`, `TestADestroyedClusterIsRestoredFromItsVault` | The second passed. **The million was not run again:** [its one run on each store](#figures) met both goals |
| 2 | 100 leaders, key for key | `TestAPointEqualsAnExportAcrossAHundredLeaders`, on real replicas | Passed |
| 2 | The old cluster's 30 days | `TestAnOldClusterThatRunsOnForThirtyDaysTakesNothingFromTheNew` | Passed |
| 2 | Each earlier backup restores | `TestEverySpecimenIsRestored`, in `test/backup` and in `test/vault` | Passed |
| 3 | 3,000 seeds. Removing the term, owner check, horizon, floor or watermark is noticed | Above. The watermark became a flag on each object | 3,000 new seeds passed, from 100,000, and 100 of the world with real stores. Each removal was noticed |
| 3 | Drop everything, then wipe a zone: packs under 5%, every revision reads | `TestOldBlocksLeaveTheServersAndComeBack`, where a zone is one server | Passed |
| 3 | Cold reads: one request and 250 ms; 100 MB/s | `TestMeasureColdReads` | On a machine with a load of several hundred: one request, 178 ms, and **90 MB/s**. Three runs side by side on an idle one, at `c726c680`: at most 121 ms, and 166 to 167 MB/s |
| 3 | 200 days: under 1.15 times what is retained | `TestTwoHundredDaysLeaveLittleDeadInTheVault` | Passed. It first gave 1.01 |
| 3 | 60 appends: under 2 MB | `TestMeasureAppends` | 426 KB, with the file |
| 3 | 0.7 PB of own disk | None | [A projection](cold-blocks.md#disk-for-2-pb-projected): 0.63 |
| | An outage, a refusal or a wrong key is not loss | `TestAnOutageHoldsUpNoSaveAndIsNotTakenForLoss`, `TestAStoreThatMisbehavesIsNeverTakenForLoss`, `TestKeysAndPlacesAreChecked` | Passed |
| | A rehearsal harms nothing | `TestARehearsalOnlyReadsAndARestoreTakesTheVaultOver` | Passed |

## What an independent check found

A model that had written none of this read it, and used it on SeaweedFS with cold blocks, patches, a label, purges, an outage, wrong keys and two restores by the runbook. No wrong byte was read.

| Fault | Rule |
|---|---|
| `init` and `rotate-key` took a key from before a rotation, and said to copy it over the servers', which may be the last with the newer secret | The key must open each shard's term |
| After a move, servers with the earlier key filled the old place, and `verify` read that and passed | A keeper works only at the shard's place, endpoint included |
| Without `owners/`, 50 bytes, nothing could be restored, and with cold blocks `init` refused to write it again | Points stand in for it |
| A note whose key's id was damaged passed for a wrong key, so its keeper never went on | A salt ends with a check. The first fix tried each secret instead, and one seed in 3,000 shifted a whole note past that |
| Each audit retired the same strays again. After `--at`, objects that the old cluster had deleted still counted, and earlier points did not | A stray has a row, an audit passes what is gone, and the chief lists the points once |
| Devices were shown the store's address, in errors | Gateways leave it out |
| `vouch status` called a quarantined copy lost again. `drop-history` was a wrong guess: the file had been renamed or saved | It follows the file, and says if that has been saved since |

## The runbook, and mistakes

Another model that had written none of it followed the manual on SeaweedFS, with nine servers, two devices and 419 files. It had read the keeper's code and that of `restore init` by then, but typed only the runbook's commands.
Every server was killed, and the files' author never came back. **It worked at the first try.** The load took 1.2 s. A new device had every file with the right hash, and the history.
A save that no point had came back from its device, and `cluster status`, `backup` and `fsck` exited 0.

It then made these mistakes, once each. No wrong byte was read, and nothing was lost. [Four faults](bugs/an-administrators-mistakes-with-the-vault.md) were fixed.

| Mistake | Result |
|---|---|
| Another vault's key, one from before a rotation, or a file that is no key | Refused by `restore init`. No older point is taken instead |
| A wrong bucket, prefix, authority, secret or endpoint; a time before the oldest point | Refused, with the cause |
| A second cluster at the same place, with its own key or the first one's | Refused. **Fixed:** not if the owner's note was lost |
| Credentials that only read | A rehearsal works. A restore stops at its claim. **Fixed:** `--credentials` alone |
| The old cluster starts again, and drops points | It is told that the vault has been taken over |
| A load killed at four moments, with `restore open` after each | Refused until a load has finished |
| The store dies during a load | **Fixed:** a panic. The next load went on |
| The new cluster is destroyed after its load, with no point of its own | Restored again from the earlier one |
| A full store, with cold blocks, a purge, a drop and a restore | Saves go on, and each command names the cause. With room, all caught up and the purged bytes went. Dropping points cannot make that room, since it must write |
| A restore to before a purge | The purge is repeated |
| `init`, `set`, `verify`, `drop` and `off` in a rehearsal | Each is refused, or makes no progress and says why |
| A rehearsal without `--rehearse`, with cold blocks | The living cluster raises an alarm. Deleting the newcomer's notes gave the vault back |
| The bucket is emptied, and `vault init` run again | **Fixed:** it passed for current |

## What S3 is relied on for

| Behaviour | Read in | Tested on SeaweedFS |
|---|---|---|
| A PUT is whole or absent, and a wrong `Content-MD5` is refused | AWS's SDK references for `PutObject` | The MD5, and `vault init` tries it on every store |
| A listing has every finished write | Only second-hand accounts of AWS's user guide | Yes, and `vault init` tries it |
| Pages of up to 1,000 names. Their order was not in the excerpts that were read | The references for `ListObjectsV2` | Order and paging |
| A range that starts past the end is 416 | AWS's SDK reference. Alibaba's says that its store sends the whole object instead, even when only the end is past | Both are handled |
| An absent key is 404 only with the right to list, and otherwise 403 | AWS re:Post | 403 is an outage |
| With versioning, a delete leaves a marker and reads as 404 | AWS's user guide | No |

## Figures

`go test ./test/vault -run TestMeasureAKeeper -v -measure 1`: all servers and the store on one disk of a 32-core AMD EPYC virtual machine, with random bytes.
Median of three runs, and the worst. Another cluster was saving on the same machine.

| One keeper | A directory | SeaweedFS |
|---|---|---|
| Blocks of 4 MiB, MB/s | 1,160; 990 | 690; 490 |
| Blocks of 8 KiB, a second | 8,000; 5,500 | 12,200; 5,500 |

It stores 1.0075 bytes for each byte of the small blocks.

The rest are one run each on such a machine, with `-run TestMeasureNAME -measure 1`.

| `KeepersScaling`, with one core for each block server and all data in memory | 3 servers | 12 | Ratio, against a goal of 3.2 | That of `dd` into memory |
|---|---|---|---|---|
| Blocks of 4 MiB, MB/s, on a machine that had just started | 434 | 993 | 2.3 | 2.4 |
| The same, the second run | 610 | 2,119 | 3.5 | 3.6 |
| The third | 694 | 2,094 | 3.0 | 3.7 |
| Blocks of 8 KiB, a second, on a shared machine | 27,700 | 89,500 | 3.2 | |

The keepers' cores are never idle, so they wait for nothing that they share. In the first run 14% of their time was stolen by the host, and the kernel's share was 46 to 60% against 30.
That fits a virtual machine's first touch of its memory, and probably explains an earlier 2.6. Nothing was changed, and that median misses the goal. A shard has one keeper, so servers beyond the number of shards add nothing.

Three more runs, with 100 GiB of memory touched first, gave 766, 752 and 806 MB/s on 3 servers, and 2,604, 2,489 and 2,504 on 12: **3.40, 3.31 and 3.11.** No time was stolen, and at most 1% was idle.
What stands in the way is that a busy core does less when twelve are busy: 207 to 217 MB/s against 251 to 269, with the same third in the kernel. All share one machine's memory and caches, on which `dd` scales by 3.6.
That cause was not measured apart, and separate machines were not tried.

| Name | Result |
|---|---|
| `ARestore`, with `-measure 1000000`, all in one shard, and 800 saves a second. Both stores ran side by side, in memory | A device read an evicted file at 21 s from SeaweedFS and 20 s from a directory, and every block was back at 50 and 46 s. The oldest save that was lost was 19 s old in both, though one block server had died 45 s before the rest. The million files came faster than one keeper uploads them: their point took another 88 and 76 s |
| `AThousandDamagedObjects`, on both stores | While the servers had their blocks, all were replaced in 4 and 5 s. When they had not, all 1,000 were named, and no wrong byte was read |
| `ColdReads`, with 100 ms added to SeaweedFS | One request for each file of 8 KiB, and 131 ms for the slowest. Most had been fetched ahead. 1 GiB at 155 MB/s |
| `Appends` | 2 MiB of a log takes 386 KB, and 60 appends of 1 KiB add 43 KB |

### A point after a backlog

On a machine with a load of 100 to 400, that restore took 163 s, and the shard had made no point in the last 50 s. Its newest had a million blocks still to be shelved, which a restore does at a keeper's pace.
The next had to look up each row that their upload had changed, long after those had left the cache.

Now a keeper copies such rows as it goes, and a point with over 16,384 uploads makes the next one due at once. Taking the cut again, in place of publishing it, was not built: in a long overload that halves the points.
The figures above are with this change and on a quiet machine, so its own gain was not measured. `TestABacklogHoldsUpNeitherARestoreNorTheNextPoint` counts it.

## Saves beside the vault

`-run TestMeasureSaves -measure 1`, alone on that machine: 800 commits a second, one in 21 of 1 MiB, timed to their acknowledgment.

At first the vault took their p99 from 16 ms to over 100. The guess was the shared disk. That was only part of it: with the vault in memory the p99 still doubled, in the storing of blocks and in the commit alike.
The cause was the burst. Each point made its keeper upload ten seconds' blocks at once, and all 16 woke together.

Now a block leaves when it is 10 s old, so uploads have the pace of the saves, and a point waits for its blocks. Later ones only fill up an object, and keepers rest for random times. The two changes were not measured apart.
The price is lag: 21 s, from 10.

| p99, ms, against none in the same run | A point's worth at once | As they ripen |
|---|---|---|
| The vault on the servers' disk | 113 against 16.1; 74 against 16.7 | 15.0 against 15.4; 20.9 against 16.6 |
| In memory | 34 against 15.4 | 15.0 against 17.6 |

The test then had no vault before and after, and each part lasted 15 s. With the vault in memory, as if it were another machine:

| p99, ms | None | Up | Cut off | Catching up | None again |
|---|---|---|---|---|---|
| The host kept the processors waiting for 397 s | 126.7 | 32.9 | 19.7 | 60.5 | 14.3 |
| For 54 s | 14.7 | 15.4 | 14.5 | 55.2 | 17.5 |
| For 77 s | 14.3 | 14.5 | 15.7 | 50.9 | 15.7 |
| For 2 s, with its memory touched beforehand | 14.4 | 14.7 | 13.4 | 19.9 | 13.8 |

Leaving out the first, that is +1 to +5% when up, and -7 to +10% when cut off, against the first column. Nothing was changed for it. Catching up costs more, and is not paced: that would keep saves out of the vault for longer.

With `-outage 600 -largest 16384`, on a busy machine, the lag was back at 11 s within 53 s of a ten-minute outage and its 480,000 blocks. Meanwhile the p99 reached 260 ms.
That run says nothing of the p99 during the outage: the machine ran out of memory for another reason and stalled for 30 s, and two saves failed.

Not tried: a limit on objects in flight, which shortens the burst's queue but not the burst; and shorter cycles, which multiply the requests of a quiet shard.

### Ten minutes cut off, on a quiet machine

A model that wrote none of the vault ran this three times at `09a3e971`, alone on a 32-core AMD EPYC virtual machine whose memory had been touched beforehand. There were no other runs.

    go test ./test/vault -run 'TestMeasureSaves$' -v -timeout 13m -measure 1 -outage 600 -largest 524288 -vault-in /dev/shm

**It has the rate of a tenth of the peak, and half the bytes:** 800 commits a second, of 4 KiB and one in 21 of 512 KiB, so 23 MB/s in place of 46.
The servers shared one ext4 disk, and stored 51 GB of its free 84. Whole sizes would need about 100. The vault was a directory in memory, and reached 16 GB.
So the backlog had all of its 480,000 blocks but 14 GB in place of 28, and no block was large enough to be an object by itself.
The directory is cut off by renaming it, so requests fail at once. A store that hangs was not timed.

| p99, ms | None, 15 s | Up, 15 s | Cut off, 600 s | Catching up, each 10 s | None again, 15 s | The host kept the processors waiting for |
|---|---|---|---|---|---|---|
| First run | 10.6 | 10.7 | 12.1 | 28.3, 64.8, 14.7 | 14.4 | 13 s |
| Second | 11.3 | 10.8 | 12.4 | 25.3, 46.6, 12.9 | 16.0 | 6 s |
| Third | 10.8 | 10.5 | 13.7 | 25.8, 48.5, 11.4 | 16.6 | 6 s |

| Asked | First run | Second | Third | Verdict, at this load |
|---|---|---|---|---|
| Up: within 10% of none before | +1% | -4% | -3% | Met |
| Cut off: within 10% of none before | +14% | +9.7% | +27% | **Missed in two of three** |
| The same, against none afterwards | -16% | -23% | -17% | |
| Lag under 60 s, at 31 s after the outage | 23 s | 13 s | 22 s | Met |

No save failed. The lag was 17 s before each outage, and is read every 10 s after it. Catching up took the p99 to 4 to 6 times the first column, in its worst 10 s.

The miss may not be the vault's: with none, the p99 was 36 to 54% higher at the end than at the start, which is more than the margin being tested.
But the last part is no clean control. It begins a second after `vault off`, and was slower than the 10 s before it in two runs, and barely faster in the other.
Also, 15 s can miss a rare stall that 600 s include. A run of the same length with no vault would settle it, and the test had no such mode.

### Ten minutes beside a control

**What grows in an outage,** by reading: the queue, by a row for each command, and each replica's memory of changed keys, up to 256 MiB a server.
A commit does the same work however long either is, and so does the question for the lag. A keeper asks the shard and the store once in 8 s. So nothing was changed.
The test itself kept every save's times under one lock, and scanned them all for each report. It no longer does.

Six runs in turns would not fit the time, so **two clusters ran side by side,** each on 16 cores of the quiet machine, and swapped halves for each run. There were no other runs.

    taskset -c 0-15 go test ./test/vault -run 'TestMeasureSaves$' -v -timeout 14m -measure 1 \
        -outage 600 -outage-largest 524288 -vault-in /dev/shm -moved-servers 2
    # and the same on 16-31, with -control

| p99, ms: with a vault, and the control | Neither has one, 15 s | Up, 45 s | Cut off, 600 s | Catching up, 30 s | Lag after that |
|---|---|---|---|---|---|
| The vault's on cores 0-15 | 12.56, 13.52: -7% | 13.60, 13.99: **-3%** | 12.38, 12.81: **-3%** | 105, 45 | 22 s |
| On 16-31 | 12.79, 12.16: +5% | 12.60, 12.07: **+4%** | 10.99, 10.50: **+5%** | 61, 22 | 22 s |
| On 0-15 | 12.55, 12.92: -3% | 12.96, 13.17: **-2%** | 11.35, 11.77: **-4%** | 55, 20 | 22 s |

No save failed. The differences follow the half of the machine, and are there before either has a vault.
From the first minute of the outage to the last, the p99 rose by 82, 19 and 24% with the vault, and by 85, 18 and 26% in the control. So the earlier miss fits the age of the run, and not the outage.
Through the outage the three metadata servers used 1.75, 1.73 and 1.73 cores, against 1.79, 1.61 and 1.77. They ended it with 2,120 MB in all, against 1,450.

What this does not show:

- **The clusters shared one disk,** so a cost that the vault put on it would have slowed both. Catching up did, and raised the control's p99 by half or more. While cut off, the vault writes only two more rows for each command.
- It has 800 commits a second, with 46 MB/s, and 23 in the outage. Two block servers of each cluster kept their data in memory, since the disk had 80 GB for over 110. The design estimates a tenth of the peak at 490 MB/s, or 880 GB of copies in ten minutes.
- Requests failed at once. A store that hangs was not timed.
- **Catching up is not within 10%.** It took the p99 to 4 to 8 times that with the vault up, and the metadata servers to 3.2 cores, for 480,000 blocks in under 30 s. It is still not paced.

## Wrong guesses

- A recall that could not reach the vault answered "unavailable", as designed. Gateways then stopped asking devices, so an outage of the vault made a lost block less available than having no vault. They now ask either way.
- A point that lacked a lost block stayed the newest after the block came back, since nothing had changed. That now counts as a change.
- The demo's vault heals what tests destroy, and would hide a collector that took a live block. Tests of the servers alone turn it off.
- The first measurement of saves ran beside that of the keeper, on one disk, and gave a 99th percentile of 44 to 693 ms with no vault at all. It was thrown away.
- A keeper was replaced after `replace_after`, a minute. So if one server died a minute before the rest, the newest point was over a minute old. It is now 5 s, and only that server's shards move.
