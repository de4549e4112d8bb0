# Rebuilding a lost index without wrong answers

## The problem

The independent check found existing files absent on a device that was rebuilding its index: 13 of 4,385 reads, some
while connected. A stricter version then found a read that went back 22 seconds, and a save that replaced a conflict
copy which its program had never seen. Once, such a device was over 10 s behind.

The first design had one state. A rebuilding folder fetched nothing until it had hashed the whole disk, and lookups of
*missing* names waited for that. It failed in five ways:

| Cause | Showed as |
|---|---|
| The wait ended with the hashing, before the files that the disk lacked were downloaded | The connected cases. In the run that reproduced it, all three absences ended within 11 ms of each other |
| Names that the stale index had did not wait | An old revision, fetched from the servers as a "repair"; a new save queued behind an op that had been given up long before |
| Offline, or after 30 s, a forgotten name was simply absent | The cases that the manual admitted |
| A lookup missed, and then asked whether to wait | A miss just before the end was not tried again. Found by reading |
| Nothing arrived during the hashing | Lateness in proportion to what is stored: hours, for terabytes |

## Options

| Option | Verdict |
|---|---|
| Make every call wait until the last download | Right, and ten lines. But the mount hangs for as long as the hashing takes. Not built |
| Wait for each name, and hash or download it first | A listing still waits for a directory's worth of bytes, and it needs a table of names by their remote place. Not built |
| Adopt by size, since reads are verified anyway | An earlier revision of the same size would be quarantined as rot. Not built |
| **Follow the servers with every file on demand, and put the bytes under them afterwards** | Chosen |

Knowing the names is cheap and having the bytes is dear, and the client already knew how to show a file without its
bytes. So calls wait only for the catch-up. After it, adoption swaps a body under an entry, which no application can
see. A read that gets there first tries the plain file at its path, block by block against the hash, before the network.

No entry stands on an out-of-date body any more, so the code that showed an earlier revision, and the code that kept
that from going backwards, are gone.

The costs:

- A file that changed while the device was down needs the servers from the catch-up until it is fetched. Before, the
  old content stayed readable. We could not tell that content from a step back.
- The blocks that it shares with its earlier revision are copied, where a download would have patched in place. A
  changed block comes whole.
- Filling a file in place takes two fsyncs, and an emptied disk of 20,000 files came back in 8 and 12 s against 3.5.
  Small files that nobody has read now take the ordinary download path: 7.2 and 5.0 s against 6.1, on a busier machine.

## Offline

Failing every miss is simple and never wrong, but a save by rename begins with a miss, so nobody could work until the
servers were back. Calling a miss absent is what failed the check. `files/` settles it: it is a second record of what
the device last showed, and does not roll back with the index. Where the two agree, the device is merely offline.

`files/` stands still during a rebuild, so a name that was answered once is noted in the index, or the person's own new
work would disagree with the disk after a restart. What this cannot see: the last second before the crash, which
`files/` may lack; and files on demand, so a device with any fails its misses and listings.

We first asked the stale index whether there were such files. The independent check then filled a disk after the backup, and
a file that had been read was called absent. An unfinished rebuild did the same. Only something outside the index can say
that `files/` was keeping up, and it must be able to say no on a full disk: so it is two empty files, which are removed.

A new device is left as it was: its files appear as they arrive. One with an empty disk is told from it by the witness.

## What a restart costs

The fleet's power cut put 62 recovering devices on a machine. One restart with 2,000 files, 20 revisions forgotten and
20 missed, made 21,600 `close` calls: four `lstat`s of six system calls each and one failing `link` for every file.

| Change | Why it was there |
|---|---|
| Compare inode numbers from two directory listings | Each file was looked at once to vouch for it and again to audit `files/`. Now only what differs is marked |
| Take the log's word for a revision that it has just replaced | Each out-of-date file cost a question about its history, one round trip after another |
| Drop the marks of a stale index | The simulator's backup held 2,000 of them. A third of its restart |
| Rewrite the index in a lull once its log passes 256 KiB | Replay was an eighth of the time |
| Keep a body's old name; hold a rebuilding folder's marks apart | With no index, a link and an unlink for each file (28%), and a copy of all marks in every round (16%) |

`go test ./test/kernel -run '^$' -bench Rebuild -files N`, on a real mount. Three alternate runs each of the first release
and of this design, on a shared 32-core machine at a load of 70 to 220, so the processor times mean most.

| Files, index | Processor, before | After | Current, before | After | In sync, before | After |
|---|---|---|---|---|---|---|
| 2,000, stale | 219 to 232 ms | 87 to 110 | 133 to 283 ms | 54 to 98 | 219 to 379 ms | 97 to 187 |
| 2,000, lost | 387 to 402 ms | 246 to 258 | 359 to 487 ms | 79 to 299 | 507 to 939 ms | 219 to 793 |
| 100,000, stale | 7.1 to 8.2 s | 1.4 to 1.7 | 2.2 to 3.7 s | 0.7 to 1.7 | 5.1 to 7.0 s | 1.6 to 3.4 |
| 100,000, lost | 22 to 24 s | 17 to 20 | 9.9 to 16 s | 3.3 to 7.9 | 15 to 25 s | 11 to 22 |

The fleet's simulated device, whose index is backed up with all its files in flight, went from about 340 ms to 200 with
the third change alone. With no index, the time to be current is the snapshot, so it grows with the number of files and
not with their size. A million would outlast a fixed wait of 30 s, so each page of the snapshot now starts it again.

A second round profiled 30 restarting devices in the simulator with `perf`. Processor time until in sync, on a busy machine:

| | ms |
|---|---|
| At first | 195 |
| Skim plain entries where they lie, in six walks; list the store once; decode once in recovery; let replayed pages grow | 127 |
| No collection during the start, up to 16 MiB | 104 |

A third of the first figure was the collector and the scheduler, so garbage cost more than the walks that made it. One
thread in place of four gave the same as the last row, but a real device has its cores to itself. What is left is flat: 17 ms
to start the process, and 5 to 10 each for the index, the two listings and the quarantine of torn files.

Those are single runs. On a real mount the gain is smaller, since mounting and the handshake are a larger share: three
alternate runs at a load of over 200 gave 141 to 150 ms before and 103 to 131 after. With 100,000 files a stale index now
costs 0.9 s. A lost one still costs 21 s, since none of this touches the snapshot or the hashing.

## Found on the way

- A body that was filled on demand had its bytes synced but not its name. Its link under `files/` could outlive it and
  be quarantined as a stray. Rebuilds made an old fault common.
- A directory under `files/` that the index did not know was marked to be removed. If a new one took its name first, it was kept with its old
  links, which outlived their bodies and were quarantined as strays. Our first guess, a directory that moved during the survey, was already covered.
- Two bodies could get one inode: an entry's own file was vouched for by path, so under another name it was free for
  the taking. Owners are now found by inode, first.
- Found by a random fleet workload: an unsent copy vanished without a word, because its bytes were on the servers. Content
  is now safe only in the same file or under the same name.
- Two reports of a healthy file in quarantine were the checker's. Rotten bytes had been replaced unread, and a power
  cut brought their link back.

## Wrong guesses

- That the connected absences were a race. There was one, but they were plain order: the gate opened too soon.
- That the cost was hashing. A stale index hashed almost nothing; it was the `lstat`s.

## An old revision behind a stale op

In one run of about 45, the independent check read a 27-second-old revision, one second after a start with a rolled-back
index on a full disk. The bytes were a save that the stale index still had queued, and that had long been committed and
replaced. An entry with a queued op does not follow the remote tree, and names became known while an op with a body was
still being uploaded. Holding back uploads reproduces it every time, for an edit, a move or a deletion made since. A device
that had lost the right to write showed such a save for good.

| Option | Verdict |
|---|---|
| Wait for the whole queue | Holds up the folder behind any large upload. Not built |
| Keep just those names unknown until their ops are answered | A real unsent save would give EIO for as long as its upload takes, and a reader's for ever. Not built |
| **Send each op without its bytes first, and release the entries that the tree has gone past** | Chosen |

The servers answer a replay from the op's id, so one round trip settles nearly all. What is left is really unsent, or cannot
be sent: it is unhashed, behind a rotten save, or a reader's. If the file has changed on the servers since, the op would
lose anyway. So it is given to no entry, the entry follows the tree, and the op's outcome arrives like anyone's revision.
A touch is not such a change, or the device would show what its own last save replaced.

Later the check found the same with a *new* file that had lost its name in a race. The tree had not gone past its ops, since it held
one of them, but under a conflict name, and a save behind it that could not be hashed kept the old name for 8 s. An entry is now
released whenever its name is another file's.

The same reading found that `files/` was not asked about a save that the stale index held to be too new for it. On a
full disk that state lasts, so it now applies only to saves of this run.

## A sound index that is behind

The independent check saw a read go back 4.5 s after a plain kill. The disk had been full, so two revisions were shown on demand and never recorded.

| Option | Verdict |
|---|---|
| Show nothing that the index cannot record | A full disk would stop all delivery, and a rebuild. Not built |
| Treat that start as a stale index | Offline every name would give EIO, so nobody could delete a file to make room. Not built |
| Hold lookups until the device has caught up, when `files.current` is missing | Built first. Offline the step back remained, and so did any on a disk that refused to remove that file |
| Reserve room in the index | Gives answers and not errors, until the room runs out. It is no use on a failing disk or one that copies on write, so one of the others is needed as well. Not built |
| Ask `files/`, as after a lost index | It lags by up to a second and has no trace of a new name, so no listing could be answered. Not built |
| Note the changed names in a page that is written in place | The same trouble with copy-on-write, and the fallback is that every name fails. Not built |
| **Note them in a file's name** | Chosen |

A rename needs no block (500 in a row worked on a filled ext4 and a filled xfs), and is atomic, so there is nothing to checksum. The name holds a Bloom filter of 1,120 bits over places and
their directories, and the index's position. An index that got that far makes the note void, so a failed sync and a kill cost nothing.
Nothing is written on a healthy disk: the filter is kept in memory, and a lookup that hits it first flushes the index. Only if that fails is
the file renamed, and only if that fails too does the lookup. That also closed the moment between a transaction and its write, in which a kill
could take back what a program had just seen.

Noting every unrecorded change would be simpler than noting those that sync makes or sends. But a deletion on a full disk, offline, would then
leave a name that can be neither read nor deleted again.

`TestRandomLossesOfTheIndexShowNothingOld` used to forget what had been read whenever it crashed on a full disk. It no longer does, and
one seed in some thousands then showed a second way back: the index had a download, but the full disk could not sync its bytes, and a power cut
three seconds later fell back on the revision before. If `files.current` is missing, recovery now keeps that revision on demand. After a power cut
on a healthy disk it still falls back, since that keeps a file readable offline and costs under a second.

A third: a run that was killed left changes unsynced, the next could not rewrite the index and so never synced it, and a power cut took them. The
first round that fails now syncs the whole disk, which needs no room.

One report was the test's. It took a restored backup for a power cut if it was under a second old, but an idle device's is as good as that at any
age. It now asks whether the witness has moved since.

Our first version waited for every forgotten entry to follow the log. One that waits for a person never does, so its directory gave EIO for good.

## The index and the journal from one backup

An old journal is whole, so it was believed. The anchor exposed it only once the client had tidied, and then only whole files were looked for.
`TestRandomRestoresOfIndexAndDraftsLoseNothingThatIsLeft` restores both over a few random saves, and demands every synced save whose bytes
some file under `store/` or `files/` still holds.

| Change | Why |
|---|---|
| The anchor moves with each round, and before a synced close returns | It lagged by 2 to 10 s. That costs such a close three system calls and no fsync |
| Each sync of the journal takes an order, and the anchor has the last durable one | A draft that merely went on began no new one. And a power cut must not look like a restore, or the next rows would misjudge a torn copy |
| A journal that is behind forgets each body that holds something it cannot account for, and the body is renamed | It cut a finished file back to its old draft, or copied an old edit over a newer one. Under its old name the stale index would have kept it from being judged |
| The rebuild then hashes every file, and looks into every leftover | An edit in place changes neither inode nor id, and may be in a body that began as a download |
| A download's body is kept only if it has a block that no revision has or, if small, such a size | Otherwise each part of a file on demand, and each torn download, would go to quarantine |
| A leftover's other names are counted | The rebuild's own hashing gave it a second, and it then passed for linked |

The independent check then lost six saves to a restore that started on a full disk. The markers could not be made, the journal was written anew once there was
room, and a crash before the rebuild's end left no trace of the doubt. The store now makes no file, its journal included, until the markers exist.

The anchor first moved after the close's fsync, and one comparison with `5ac21e6` gave p50s 0.1 to 1.2 ms higher. It now moves during that fsync. We could
not find its cost again. `vouch-sim bench pair mixed`, three alternate runs on a quiet 32-core AMD EPYC virtual machine, in ms:

| The anchor moves | `pair`, p50 | `mixed`, p50 | `mixed`, p99 |
|---|---|---|---|
| Only when tidying, at `5ac21e6` | 6.1, 5.7, 5.9 | 6.8, 8.1, 7.3 | 41, 47, 45 |
| After the fsync | 6.1, 6.0, 5.8 | | |
| **During it** | 5.7, 5.9, 5.8 | 8.0, 7.5, 7.3 | 51, 42, 50 |
| Only when tidying, in the same code | 5.8, 5.8, 5.6 | 8.0, 7.2, 7.1 | 49, 32, 32 |

The test lost a save in 363 of 1,000 seeds before, in 7 with all but the last row, and in none of 2,000 with that.

Fresh seeds of it then found a stall that any stale index could have met. A rebuild waits until its old ops have been asked about, and the answer
"blocks are missing" changed nothing in the index, so nobody was woken. Some other change nearly always did that. The independent check saw
another stall at the same place, of 30 s, with three saves of one large file queued. An upload that meets rot waited for the rebuild to end, holding
its blocks' claims, while the rebuild waited for a later upload. It now fails at once and is tried again. We reproduced that wait in the core's
tests, and infer from the records that it was the one seen.

| Option | Verdict |
|---|---|
| Discard a journal that is behind | Rot in its last frame looks the same, and would cost every held draft its name. Not built |
| Do all this in every rebuild | Needs no witness. But every stale index would hash the whole disk, and quarantine what any power cut left. Not built |
| A marker beside each body that is edited in place | Exact, and spares the hashing. But a file more to make and remove, for the sake of one restore. Not built |

## Who wrote it, with no index

An editor may replace what its own device wrote. After a colleague's touch, the revision names the colleague, and only its
content id leads back. Views were at first advanced at each acknowledgment, which missed a client killed before one. Now
an op's id is 11 random bytes and 5 of a hash of those and the device's name, so the content id answers by itself. A
second slot in the file of views, or asking the servers, would each have been more code.

We then dropped the advance altogether, and the independent check found what else it did: an editor whose saves were going
into a conflict copy started a second one. Advancing only for such saves was not enough: a view that a restart
had left in doubt stayed behind while its queued saves became the copy. It now follows each save whose parent it is.

For a save that is committed but never acknowledged, the second slot was needed after all. It holds the id of the last save
sent, and if a rebuild finds that at the head of a conflict copy, the editor continues there. Nothing on the servers could
stand in for it: a copy that another program on this device made looks the same, and continuing that would bury its work.
A file's first save is not noted, to spare large copies the write. It needs no note: a new file that loses a race becomes
the conflict copy itself, and the editor's view names it.

## A disk that is empty and full

The store made its two directories at the start, and failed if it could not. It now makes them before the first file that
needs them. On xfs the lock file could not be made either, so the state directory itself is locked too.

## Changes that leave no bytes

A lost index silently undid an unsent rename, deletion, directory, link, empty file or return to earlier content. Promise 6
is about saves, and the last two are saves. The rest is work all the same: an afternoon of sorting files on a train.

| Option | Verdict |
|---|---|
| Infer them from `files/` | A missing link may be a deletion, a file on demand, or one that a colleague made since. A revert looks just like being out of date. Not built |
| Keep a third copy of the queue outside the index, and send it | Loses nothing. But a rebuild would then delete on everyone's behalf from a file that it could not check against anything, and "a lost index deletes nothing" is the simpler promise. Not built |
| **List the waiting ops outside the index, and report those that the servers never got** | Chosen |

The list is appended to in the background, only while offline or for ops over a second old, and leaves out new files, so a
large copy costs nothing. It may be out of date, so each line is checked against the tree and then, by its id, with the
servers. The report is a file, because notices in memory end with the next restart.

## A random test for amnesia

Every fault above was found by the independent check, at a few minutes a run. `TestRandomLossesOfTheIndexShowNothingOld` asks
the same questions of the core alone, at 60 ms a seed: each file has one writer and numbered saves, so a step back, an
absence, a conflict or a needless quarantine is plain. Its first 5,000 seeds found three more.

- A start on a full disk failed if a power cut had taken the name of an empty draft.
- A save from the last second before a kill was not yet under `files/`, so offline a rolled-back index showed its
  predecessor, and the next save became a conflict copy. The journal of drafts is now a second witness.
- An eviction on a full disk removed a link that the unwritten index still expected. After a restart `files/` was marked
  complete without it. A start that finds `files.current` missing now checks every link.

Later seeds found a fault in the fix for stale ops: a colleague's touch of an earlier queued save passed for an edit, so the
last save was released and its predecessor shown. Each op now knows what the one before it holds.

Restoring a backup from before an earlier loss can send saves that are in quarantine by then, perhaps as a conflict copy. They
were never sent, so that is right, and the test leaves it out.

## Write, then show

Two mechanisms above let a device go on answering from an index that was behind: `files/` as a witness after a rollback, and a Bloom filter in a file's name after a
full disk. With their markers they were 590 lines and the source of 24 recorded faults, and each was a mode that every other path had to allow for. Both are gone.

| Case | Now |
|---|---|
| The index is old or lost, and the device is offline | The folder gives EIO. It takes a restored backup or rot in both copies, never a crash |
| The disk is full | The index writes into room that it set aside. When under 256 KiB of that is left, sync changes nothing more |
| The disk fails, or copies on write | The round that fails halts sync. What changed since the last good round is an exact set in memory, and gives EIO |
| An op that the index has not recorded | Waits. One that it has is still sent from a dying disk |

Both options that the table above turned down are used, together: the reserve alone runs out, and halting alone would stop delivery at the first full block.
The reserve is `fallocate` with `KEEP_SIZE`, not zeros as in the servers' logs. So the format is the same, no byte is written twice, and nothing has to tell padding from a torn tail.
Halting is decided once a round, not by asking the index at each step, because a name that changes hands takes two steps that must not be parted.

A device whose next start would rebuild anyway does not halt, since nothing that it shows can be taken back. That keeps a device usable that starts on an empty and full disk.
The simulated disk reserves nothing, so the tests there take the halting path, and those on ext4 and xfs the reserve.

## A rollback on a full disk

This was [mended later](bugs/124-an-older-revision-showed-again.md).

`TestRandomLossesOfTheIndexShowNothingOld -seed 500244` fails, and 1,000 other seeds passed. A revision of an evicted file arrives, the disk fills before the index is synced,
a program reads the revision, and the index is then restored. No sync has moved the witness, so the start looks like one after a power cut, and the old revision shows again.
A floor in a log with its own reserve would end it. Another marker for this one case would not be worth having.

We tried moving the witness after the whole-disk sync, so that whatever outlasts a power cut also exposes a rollback. The seed still failed: the simulated disk refuses writes in place too, as one that
copies on write does. Where writes in place work, the index's reserve already lets the round succeed. So the case needs such a disk to fill within a round of the arrival, and the change was dropped.
