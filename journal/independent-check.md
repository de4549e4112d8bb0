# Checking the promises from outside

**The problem.** The simulator's checkers were written beside the code that they judge, so they share its reading of
the promises. This check was written from the design and the manual alone, and touches only what a user can.

## Choices

- **Content describes itself.** Each 64-byte cell holds its save's id and a function of that id and its offset. A hash
  of each intended file would have been simpler, but could not judge held drafts or quarantined items, and a failure
  would have said "different" and not "46 cells of the killed writer in the middle of the old revision". A last part of
  a cell has no room for an id, so it is padding that depends on the offset alone. Deriving it from the cell before
  would have made every half-written edit of that cell look like damage.
- **One process for each program.** Vouch takes a save's parent from what its process read, and tells a killed writer
  from one that closed. Goroutines can show neither. A program that meets any error kills itself, because half
  a file that is closed normally is, by the manual, a save. It takes its jobs from a pipe, so an editor can outlive the client.
- **Agents share a timetable and no channel.** Each node's agent derives its slots from the seed, and asks every
  `/ready` (and `fsck`, before harming a block server's disk) before it acts. So one machine and fifteen run the
  same code, and a real power cut kills the agent with its node. The cost is that some server slots are skipped.
  Devices learn that all have finished from files in the folder under test.
- **On one machine, each node gets a network namespace and an ext4 image.** At first the check borrowed `vouch demo`'s
  cluster, and power cuts and partitions needed separate machines, so they were rare. Now every run has them, and
  full disks. The price is root. The images are in memory so that other work on the machine does not stall fsync; what a
  power cut drops is decided by ext4's shutdown call and not by the speed of the disk. Outgoing packets are dropped with a
  false neighbour entry, since a blackhole route would answer at once with an error, which no real partition does.
- **Stories for exact outcomes, rules for races.** `restore`, `rewind` and equal edits repeat content, which the rules
  take to be unique. Teaching the rules that would have loosened them, so those are scripted beside the load, with
  the manual's answer in the record. The stories found one fault. All others came from the random load.
- **Acknowledgment is bounded by evidence:** the writer's `wait`, a `log` that lists the revision, or another
  device's read. The revision's own time would let the product grade itself. The bound can be about a second late,
  so the 10 s rule is that much lenient.
- **The 10 s are not judged while a machine is starved,** which an agent notices by oversleeping a second.
  Nothing else is excused by load.

## What it found

Its first form made 170,000 saves in about 50 runs. All of these are fixed.

| Finding | Broke |
|---|---|
| Discarding a killed move-away save left the name absent until it was downloaded again | Order |
| Any process's `wait` published the gap in a move-away save. Once, a colleague's edit followed the file to the backup name and was deleted with it | One chain |
| A closed save vanished, with nothing in quarantine, when rot cut the end off the index | Real work |
| After an index rollback, a save continued a conflict copy that its program had never read | One chain |
| After a rollback or an empty disk, a save replaced that device's own unread revision | One chain |
| A move-away save on top of a losing save cut the conflict copy's chain | History follows the name |
| At the end of an index rebuild, a file went back one revision | Order |
| During a rebuild, existing files were absent: 18 to 34% of reads then, and 0.3% after a first fix | Order |
| The loser of a race to create a name left it empty for a moment | No errors without a fault |

Most showed once in several thousand saves. They need two ordinary things at once, such as a save and somebody
else's `wait`, which is why the commands run at random beside the load and not between its steps.

The product then passed, and the check was made stricter and wider. These are fixed too.

| Addition | Finding | Broke |
|---|---|---|
| A lost index excuses nothing | Rot and a stale index together made a connected device fetch and serve a revision 24 s old | Order |
| Editors that stay open | An editor overwrote a colleague's revision after a crash or a lost index, about twice a run. The manual admitted it, in a note | One chain |
| | After an index rollback, a save was chained behind a lost one and replaced an unrelated conflict copy | One chain |
| Full disks | The bytes of a failed write stayed in the kernel's cache. Programs read them, and an append then published a file that nobody had written | No poison |
| Drafts that stay open | A temporary file replaced a file that another device created after it, with no conflict copy | One chain |
| Starting on a full disk | A damage mark outlived its version, and `wait` never returned again | Time, for ever |
| | A lost save went out under its stand-in hash. The gateway refused it, and the device never synced again | Real work |
| All servers losing power | Devices sat for 9 s in a paused gateway's handshake while the other gateway served | Time |
| Touches | After a lost index, a colleague's touch turned an editor's save into a conflict copy | A touch is no conflict |
| | A device's own touch made a colleague's bytes count as its own, so an editor that had outlived a crash overwrote them | One chain |
| None, only more runs | An edit and a rename that arrived together showed the old bytes under the new name | Order |
| | A save lost to rot blocked calls for 17 s, as one paused gateway held up the search for a block. The rule for `wait` came of this | Time |
| | `wait` returned 0 before the bytes that a rebuild had to fetch were there | `wait` |
| | The first finding of this table came back by another road, on a device that started on a full disk | Order |
| | Saves that rotted unsent took over 10 s to be given up, while servers failed in turn | Time |
| Stories | One `restore` in 1,200 failed with "this device does not hold the block" | Faults cost only time |

The wrong guess was that a passing check said much. The first form had only short-lived programs and no full
disks or faults during recovery, and passed on a build that had most of the faults above. None of the findings was traced to a
metadata or block server. New ones were still coming at about one run in seven at the end, most needing two or three
faults on one device within seconds, so more runs will find more there.

## Making the rare common

Waiting for a one-in-fifty run to fail again is no way to fix anything, and most findings needed two or three faults on
one device within seconds. But a device met one fault in 12 s, none while it was down, and its users were locked out while it
started on a full disk. So `-often` now prefers chosen kinds and strikes three devices in every slot, disks rot
while the client is down, and a full disk, a partition or throttling outlasts the start. Its first four runs found the freeze
and the forgotten name below. An absence after a power cut showed once; `-often power-cut,dead-disk,partition,kill` then
gave six in one run, and `-often narrow,kill,rot` brought back the unkillable client at the first try.

The list of promises was also made afresh and held against the rules and each allowance. What had no rule got one.

| Addition | Finding | Broke |
|---|---|---|
| Saves by `RENAME_EXCHANGE` | Each published a file that nobody made, `exchange-ID`, and a crash could leave it there for good | No poison |
| Throttled clients | A stale editor that took over 400 ms to move away and write anew deleted a colleague's unread save. A clock decided a right answer | One chain |
| | `open` gave ESTALE when its node was replaced twice before the client answered | No errors without a fault |
| Narrow links | A page invalidation waited in the kernel for a slow read. SIGKILL could not end that thread, so the mount stayed wedged | Time, for ever |
| `-often` | A write that had to fetch a block held a lock that every call needed, for 20 s offline. No rule objected, since the device was "disturbed"; a look at the longest calls did. The rule for `status` came of this | Time |
| | A file on demand was absent offline after a rollback, since only the old index was asked whether there were such files | Order |
| | Rot in an acknowledged base, a power cut and a full disk made a healthy edit count as lost | Real work |
| | The client exited at start on a full xfs disk after a power cut | Time |
| A power cut excuses only 3 s | A file a minute old was absent offline, if its latest download was cut | Order |
| A crash excuses no second conflict copy | Three ways to start one, after a kill or a lost index | An editor continues its copy |
| No healthy revision is quarantined | A repaired file was quarantined again. A quarantined item shared an inode with the store, and a repair changed it. Stale links were taken for strays | Real work |
| A lost `store` | All of `files/` went to quarantine, though the manual said that it is linked back | Real work |
| | With 88 saves unsent, giving them up took over five minutes, and healthy saves queued behind | Time |

Nothing came of the dead disks, the listener, the rule that one server acknowledges nothing, the rule for `log`, or the new stories.
Again no finding was traced to a metadata server or a block server's disk. The rules that paid were those for harmless things: a needless
quarantine or copy loses nothing, and twice led to a fault that could.

The ninety days were played with real clocks, on separate machines after a run, since Go reads the time without the C
library and time namespaces leave the date alone. It needs machines whose date may be set, so it is a recipe and no test.

Stronger overload was considered and left to the fleet. A gateway's queue holds 4,096 commits and its lag needs 16 devices;
eight real mounts reach neither. Starving both gateways of the processor tests what devices do meanwhile, and no more.

## Running it to the end

The promises were listed once more. Three had no check: a killed client keeps an open file as far as it was written, sync never
follows a link, and a copy merges with a move. They became stories, as did a kill within a stale editor's pause, and all passed at once.
The check then ran without a break on each new commit, 90 s a run, with seven mixes of `-often` and two of none.

| Seed | Finding | Broke |
|---|---|---|
| 1101 | An edit became a conflict copy on its device, and the original was deleted before it was sent. It revived the original's chain, under the copy's name | A copy has its own chain |
| 1206 | A colleague's deletion cut short the two seconds for which a stale save keeps its name, so the next save began a second copy | An editor continues its copy |
| 1207 | An old index still queued a new file that had long been acknowledged as a conflict copy. A later save of it was stuck, and on a full disk the connected device served it for over 8 s, 35 s late | Order |
| 1210 | A client killed 100 ms into its start waited in the kernel for its own FLUSH, and never ended | Time, for ever |
| 1111 | `views` was lost, and the disk was full at the start. The file was not written again for 10 s, so a kill lost it twice | An editor continues its copy |
| 1129 | A draft was open while its file became a conflict copy. The editor's next save made a copy of that copy | An editor continues its copy |
| 1234 | A kill just after a save, an old index and a colleague's touch made a conflict copy | A touch is no conflict |
| 1131 | Revisions that were shown while the disk was full were forgotten at a kill, and a read went back 4.5 s | Order |
| 1503 | An old index resent edits of a rotten file under stand-in hashes. They were given up though acknowledged, and the next became a conflict copy | No conflict without a race |
| 1506 | After a lost state, a full disk and an old index, a connected device served the old revisions | Order |
| 3208 | A power cut 0.4 s into fetching a lost store left a file without its bytes, and `wait` returned 0 | `wait` |
| 3110 | An editor's unsent save became a conflict copy during a restart with a rotten index, and its next save began another. A touch was queued ahead of it | An editor continues its copy |
| 3011 | A program opened a file just as it lost its name, and its save replaced the colleague's file that took it | One chain |

All are fixed, each with a test. For 1210, 1234, 1506 and 3011 the cause was reproduced in the same shape, and not proved from the record.

| Code | Runs on one machine | Found a fault | False alarm only | On separate machines |
|---|---|---|---|---|
| Before the freeze | 92 | 10 | 3 | Seed 2001 passed, with 6,267 saves |
| `c86aab7`, meant to be final | 31 | 3 | 0 | Seed 2002 passed, with 6,204 |
| `73729c1` | 6 | 0 | 0 | |
| `ba8180e` | 22 | 0 | 0 | Seed 2003 passed, with 6,355 |
| `9b1dca5` | 6 | 0 | 0 | Seed 2004 passed, with 5,705 |

The wrong guess, again, was that the findings had dried up: the first five were followed by 43 runs that found none, and the worst came last.
The rate stayed near one run in ten, at which 22 clean runs have one chance in ten, so they are no proof that it fell. Eleven of the
13 came with `-often`, which 98 of the first 129 runs used. The other two needed no fault on the device, only a deletion just after a conflict.
Every one was on a device, and over half concern what a program has read or where its conflict copy goes. That is where to look next.

Three of the twelve power cuts of devices on separate machines took 5 s to complete, and the others half a second. The cause was not found.

| Product | Run | Load | Saves, killed writers | Faults on servers, on devices | Servers added |
|---|---|---|---|---|---|
| `9b1dca5` | 16 virtual machines of 2 cores, devices 20 ms away. Seed 2004, `-pace 300ms` | 150 s | 5,705, 166 | 53, 403 | 17 |
| `9b1dca5` | 3 or 4 cores of a busy AMD EPYC. Seeds 4001–4006; 4002, 4003 and 4006 with `-pace 300ms`, and 4003 with `-often full-disk,rot` | 6 × 90 s | 14,169, 381 | 268, 2,268 | 59 |
| `ba8180e` | 16 virtual machines of 2 or 3 cores, devices 20 ms away. Seed 2003, `-pace 300ms` | 180 s | 6,355, 203 | 55, 486 | 17 |
| `ba8180e` | 4 or 5 cores of a busy AMD EPYC. Seeds 3015–3020, 3116–3120, 3217–3222 and 3309–3313, `-pace` 300 or 200 ms, 17 of them with `-often` | 22 × 90 s | 58,371, 1,795 | 887, 12,452 | 219 |

Those runs all passed, and the ninety days at `ba8180e` kept 6,474 blocks until day 91 and 3,236 after it.

A fix to the scrub followed `ba8180e`, so the check ran again, with no rerun and without the ninety days. One of its three power cuts of devices took 5 s too.
This check had passed without that fix, so the new runs show only that it broke nothing that they reach.

## Closing the gaps

The manual's list of what was not checked became the work list. Each gap was first shown to fail on the product as it was, where a
failure was known, and joined the check only with its fix.

- **A full disk was too kind.** A kill on a full disk and an offline start passed on a build that was known to fail it: the client freed room as it went, and
  used that. Once the ballast took whatever was freed, every 5 ms, the same run gave 17 reads that went back.
- **Random load missed the editor over an old disk,** in two runs aimed at it. A story hit it every time, as it did the loss of `exits`.
- **Two lost metadata disks and a 300 MiB file get a cluster of their own,** on the office's machine. In the main one the first
  would void every rule that assumes one server out, and the second would be copied at each backup of a block server. They add about 20 s on four cores, so only runs over a
  minute play them. Both passed at once, as did the expiry of a token, which `--valid 2s` plays without a clock.

| Seed | Finding | Broke | Outcome |
|---|---|---|---|
| 5010 | With `index` and `drafts` put back together, whole unsent saves were neither sent nor quarantined | Real work | Fixed. Edits in place are gone with `drafts`, and the manual says so |
| 5016 | After a kill on a full disk, an offline start showed older revisions, or no file | Order | Fixed |
| 5016 | An unsynced save that ended on that disk was acknowledged, and then quarantined as torn | Nothing is lost | Allowed, and in the manual |
| 5027 | A stale editor overwrote a colleague after the loss of `exits`, or a state directory from a backup | One chain | Fixed |
| 5054 | After an old index and a moment's full disk, every call waited 30 s and failed | Time | Fixed in the same shape; the cause is inferred |
| 5063 | The loss of `drafts` just after a download in place quarantined the whole new revision as rot | No healthy revision is quarantined | Fixed |
| 5076 | After a rebuild, links in a directory that was being moved were taken for strays | The same | Fixed in the same shape; the cause is inferred |
| 5088 | A save that had become a conflict copy beside a backup was read under its old name, and the next began a second copy | An editor continues its copy | **Not fixed.** Sixteen scripted variants did not repeat it |
| 5098 | A slow move-away save carried an editor's conflict copy to the backup's name, and its later saves went on there | The same | Fixed |
| 5120, 2005 | After a crash, a stale editor's next save brought back a colleague's revision that had never left, as a needless copy. One of that day's fixes caused it | A save takes effect once | Fixed |
| 5128 | `index` and `drafts` from a backup, and a start on a full disk, lost six whole unsent saves | Real work | Fixed |

`c5fd728` was meant to be final, and 5120, 2005 and 5128 came from its own runs: 2005 on separate machines, with 5,154 saves, and 5120 from the form that CI runs.
Both fixes landed, and everything was run again at `021c6b1`. Its 16 clean runs, three of them with the faults of 5128, are weak evidence: that
fault showed in one of four such runs. Each fix has a test that repeats its fault.

## Where the check was wrong

After each change, the saved records of real findings were judged again, and must still fail. That step is worth
its time: one early allowance for held files also hid the first finding above.

| The check assumed | But | Change |
|---|---|---|
| A killed writer's draft can be discarded at once, under its own name | The client learns of a mapped writer's death up to 100 ms later, and a draft whose base was replaced is held under a conflict name | The recorder retries, and discards what `status` lists |
| A rename never fails on a healthy device | Another device may delete the name between the read and the rename | ENOENT is allowed only if the history shows that deletion, in time |
| `wait` vouches for every file | Not for one that is held | A wait that overlaps a draft does not count for that file. The one before it does |
| Content in any revision is published | A backup copy can reach the servers just before its device loses its disk, and the save itself never | Only a real name, or a file still visible at the end, counts |
| Clocks on separate machines agree within 100 ms | A revision was dated 60 ms before its save began | The documented `-skew` is 250 ms. On one machine it is 0 |
| Rot gives EIO for at most 10 s | If it struck an unsent save, no good copy may exist, and an old disk can bring that save back | EIO is allowed until a `wait` returns, but only for unsent bytes |
| Every killed writer's bytes reach quarantine | Unsynced stores to a mapping never reach a client that dies first | Those are not demanded |
| Losing `STATE/views` costs nothing | The manual says that running programs then make conflict copies | The loss is recorded, and excuses only a program that read before it |
| A draft never excuses an absence | A device deleted a name, a killed writer left a draft there, and offline `discard` went back to the absence | A wait that overlaps a draft does not settle the device's own deletion |
| A file that a program did not find is dated by its last revision | A touch is a later revision of bytes that were there | The rule looks through touches |
| A revision under a backup's name is no save | A colleague's edit follows a slow move there | It counts, and must stay visible |
| Nor is a conflict copy of such a name | An edit can follow the move and lose there. After an old disk, the mover can be its own device | It counts, and every rule applies to it |
| No two files in the tree share a last name | A device with an old disk edited one and moved it, before it learned that the edit was a conflict copy. The move took the copy | The copy is known by its first name, and both must be there at the end |
| A save that is in the history was sent before the one on top of it | It was lost with `drafts`, and an old disk later brought it back as a conflict copy | The save on top is judged by what was published then |
| A program knows when its write fails | Not a store to a mapping on a full disk, whose untouched draft is torn all the same | That draft may be in quarantine |
| Only the device that evicts has files on demand | So has one whose disk was full | EIO offline is allowed until the next `wait` |
| A held draft stays under its name until it is accepted | Not if its base is replaced just then | The miss is allowed, and the bytes are demanded in quarantine |
| A draft is gone once `discard` has been tried | Not on a dead disk, where commands fail and the mount goes on | The agent keeps the file until the client stops |
| A whole revision in quarantine is always needless | It may be a failed save's untouched draft, or an unsynced save whose seal a power cut took | Those two are known by their bytes |
| A forgotten name is never absent | With its link removed too, nothing on the disk names it. The manual said both, and now says this | Allowed until the device has caught up |
| A failed save excuses its base in quarantine for ever | Only until its draft has gone | The excuse ends at the first wait that overlaps no draft |
| An editor that outlives its disk still finds its file | A device that has lost everything is a new one, whose files appear as they arrive | Until the next wait its save may fail, or become a conflict copy |
| It replaces only what it read | An old disk can put an unsent save of the same device under the name, and programs on one device never conflict | Saves that were unsent when the disk was copied count as read |
| A file that a program has saved is there | Not if it was new, and an old index lost it unsent | ENOENT is allowed then |
| A command works as soon as every server is ready | One failed, with a clear error, a second after a blackout and with a gateway paused | A story may stop at that error for 5 s. The load's `log` and `cat` already had 10 |
| A mount that answers `stat` is alive | The kernel answers for a killed client from its cache. Opening the directory was tried next, and was worse: it failed three of four runs | `statfs`, which is never cached |

Three changes were wrong the other way, as a later reading showed. Two exempted a device that is rebuilding its index,
from the 10 s and from ENOENT; they were then counted without failing a run, and are now gone. The third voided every
wait since the previous *read* of a held file, and now starts from the failed save. Going through the other allowances in
the same spirit removed five more: saves merging, rot in bytes that were already sent, any quarantined item standing for a
rotten save, a new file replacing one that came later, and an fsync of the directory after every save.
