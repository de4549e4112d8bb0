# Which file a save belongs to, and what it follows

## The problem

Applications save by truncating, by renaming a temporary file over the name, by moving the old file away and
creating a new one, or by deleting and creating. People expect one history under the name in every case, and other
devices must never see the gap. Separately, an editor that read revision 5 and saves after 6 arrived must not
overwrite 6, while one person working alone must never get a conflict.

## History follows the name

The obvious model gives each inode a file id. Then every save by rename is a deletion and a creation, and history
has to be stitched together afterwards by path.

We made the id belong to the **name's history**, and the inode a payload that moves between entries. A name that a
file has just left is remembered until an op says so. Whatever arrives there first, of the same kind, continues
that entry. Four save patterns, log rotation and swapping two files all fall out of that one rule, and none needs a
move onto a taken name.

Directories keep their ids, since their children name them, and their moves are queued at once and in order. So no
sequence of ops from one device can form a cycle.

| Change | Waits | Why |
|---|---|---|
| A save with content | nothing | It is the common case, and the one that is measured |
| A new file with a name like `x.tmp` or `.x` | 200 ms | A folder has one commit out at a time, so sending the temporary file would make the real save wait a round trip |
| A deletion, a file's move, an empty file | 400 ms, and then for as long as a draft is open at that name | It may be the first step of a save |

The wait began at 500 ms. In a simulated fleet, where 7% of saves are renames and deletions, that alone was the 99th
percentile (520 ms), just over the goal. We did not go lower than 400: a shell script on a loaded machine can take
that long between `mv` and the next command, and a gap that colleagues can see is worse than a slow deletion.

`vouch wait` at first cut that time short. A script waiting beside a move-away save then published the gap and split
the file's history, so it now sits the time out.

## Local changes first, then follow

The planner never merges. A file's local changes become ops on the last agreed state; the servers settle any race;
and only when it has nothing left to say is it made to match the remote tree. A dropped move or deletion is undone
by that same step, with no code of its own. A conflict copy is simply a new remote file, built from blocks that are
already here.

Two cases do need more:

- A directory, or a file with equal content, that the servers merged with an existing one is folded into it.
- A conflict copy that had been renamed locally is folded into the copy. Without that its name was empty for one
  download, and a save in that gap made a false conflict (about 1 save in 10,000 in a racing fleet).

An entry that cannot take its place waits for the entry in its way. When they wait in a circle, as after a swap
that arrives in a snapshot, one steps aside under a temporary name within the same transaction.

## The parent

For each live process the core remembers which files it has read or saved. That costs nothing until a remote
revision replaces one of them: only then is the old revision noted as that process's parent. Local saves never make
a view stale, which is why one person gets no conflict. After a stale save is queued, the view moves on to that op,
so later saves follow it into the same copy.

Each of these was found by a test with real programs, a fleet or random changes, and each overwrote somebody's work:

| What we had | What happened | Now |
|---|---|---|
| Any open for reading refreshes the view | vim with `backupcopy=yes` opens the file at every write, to copy it | If the process seals another file with the same bytes while that open lasts, the stale view comes back |
| The same | LibreOffice opens the name again while saving | A process that still has the old revision open for writing stays stale for 10 s |
| The same, for `O_RDWR` | Programs that save by opening `r+` and truncating, or that open the original before they rename over it, never conflicted | It counts at the first read, for which the kernel's pages are dropped. A patch still builds on what is there |
| A swap is never a save | Saving by `RENAME_EXCHANGE` overwrote | It is one if a temporary file comes in |
| A temporary file follows what the name showed when it was replaced | That could be a later local save that lost a race, whose conflict copy it then overwrote | It starts a copy of its own |
| Only a replaced file outdates a temporary one | A file that was created or moved to the name during a slow save was overwritten | Any arrival counts. Where the lists of births and arrivals have overflowed, we assume the worse |
| An open sees what the name shows | An open can land on a node that was replaced after the kernel's lookup | It records that node's revision |
| An open of a file that sync has just moved came by the old name, unless the new one has been looked up | Another program's listing looked it up first, and the reader overwrote the name's next file | It may have come by either: see "Paths, not files" |
| Any rename over a file is a save, with the parent from when its source was created | `mv` of an ordinary file took a stale parent that led into a conflict copy, and overwrote it. Renaming a conflict copy over its original wrote the copy onto itself and then deleted it | Only a file created here, by that process or still unpublished or named like a temporary one, counts as a save |

Reasoning about the last of these turned up one more: if a colleague deletes or renames a file and a new one takes
the name, the editor had no view of the new one. Views now pass to whatever takes the name.

LibreOffice opens the name again within 20 ms of saving, to reload its storage. If the colleague's revision had come
back by then, it took that for its own document and the next save failed (5 runs of 31). A stale save now keeps the
name for two seconds (0 of 32). A save that lost an ordinary race failed in the same way. Holding the name after every
save would add two seconds to each race in a fleet, so only a file with LibreOffice's lock beside it gets that time.
`strace` showed a worse gap: it closes the document during a save and opens it again to lock it, so a revision that
arrived in between counted as read. Its backup, which comes first, now starts the 10 s in which opens refresh nothing.

Answering every open of a replaced node with ESTALE, so that the kernel looks the name up again, was also wrong.
The kernel retries once, and a file that changes every 50 ms beat it within seconds. A node that was just looked up
now stays openable for a second. A client that was starved for longer than that still passed ESTALE to a program, so the node that
the retry looks up stays openable until the kernel forgets it.

One kind remains. A program that reads the new revision to back it up *outside* the folder looks just like one that
reloads. Guessing from its other descriptors would make conflicts for scripts that read, change and write. vim and emacs
ask before such a save.

**Wrong guess.** We first took LibreOffice's error 0x11b for that failure. It is its own question, "changed by others, save
anyway?", which a headless run answers with no. It comes on a plain disk too, when a file changes in the first milliseconds
of a save. The real failure is 0xc10 at the *next* save: once in 36 lost races without the two seconds, and never in 54 with them.

### A slow save

The 400 ms also decided a right answer, until the independent check starved a client of processor time. A stale editor moved the
file to its backup, the move was sent, the new file had no history, and deleting the backup deleted a colleague's revision. A longer
wait for stale programs would only have moved the limit, and 10 s caps it. Now the move is taken back when that process fills the name. If the file was deleted, or its backup's
name is ignored, its content is written back ahead of the save, from blocks that the servers retain.

A program can also become stale *during* the pause: its own unsent save loses, or an edit follows its move. So the exit is noted for any
process that has read the file, and whatever sync then puts at that name counts as unseen.

At first every deletion by a stale process followed no revision, so that the servers dropped it. That was simpler, but a file manager
or a script that had once read an older revision had to delete twice. It remains for a file that it had moved, and wherever the exit could not be recorded.

Exits were at first kept in memory, so a restart between a deletion and the write left the colleague's revision only in history.

| Option | Verdict |
|---|---|
| The servers revive the deleted content when a stale write follows its own device's deletion | No state on the device. But replicas of two versions would decide one op differently during an upgrade. Not built |
| Ask the servers' history for the content when the name is filled | The save may be made offline, so the queue needs an op that waits for its content. Not built |
| Keep exits in the index, or among the views | Each is lost in faults that the programs survive. Not built |
| **A second file of slots, with the unseen content's hashes spread over further slots** | Chosen. One unsynced write for each exit, and one when the servers have the name again |

Crossing every way to save with every mishap, at every step, showed five more of the kind:

- A program that was unsure, after the loss of the views, was made stale only by a write, so its slow deletion left no exit.
- The note that a backup's deletion follows no revision lived in memory for the 400 ms. That deletion is now queued at once.
- Content that was brought back counted as this device's own, which an unsure program may replace. Its op id now says otherwise.
- A view took the file's present name whenever it turned stale, and so forgot the name that its program would save under.
- After a restart, a file that was *moved* to such a name did not make the program stale, though a new one did.

`TestRandomSlowSavesOverwriteNothingUnseen` then put a colleague's edits, disconnections and mishaps between any two steps of
several saves. It lost a revision in 16 of 2,000 seeds, and once those were fixed, in 7 of the next 6,000:

| What happened | Now |
|---|---|
| A colleague created the name during the pause, so nothing was brought back | The deleted content comes back all the same, as a conflict copy |
| The index was lost with the op that would have brought it back | The exit keeps that op, and a rebuild sends it again |
| An edit had followed the move, and the *next* save's backup replaced it | That backup becomes the conflict copy |
| An unsure program moved this device's own content, which left no exit, and an edit followed | The move gives it a view |
| An edit undid the deletion of a backup, and the program's view of it stayed fresh | A file that comes back changed makes it stale |
| The second save's deletion of that backup passed for a person who insists | Only a second deletion with no move or save in between does |

Letting no stale program delete anything would replace most of this code. We kept it for the person who deletes once and means it.

### Views that outlive the client

Views began in memory only, so an editor that stayed open across a restart could overwrite a revision. Next, those of
a process that had lived for a second went in the index. That left silent overwrites after a crash within two seconds of
an open, and after a lost or rolled-back index, whose views were dropped. The options:

| Option | Why not |
|---|---|
| After a restart, treat every older process as stale on others' files | A shell's `echo > file` becomes a conflict after every crash, though it read nothing |
| Write each view to the index at once | It closes the crash only, and makes every `cat` cost an fsync |
| An append-only file beside the index | It needs compaction, and a torn tail looks like rot |
| **Fixed 64-byte slots in a file beside the index** | Chosen: one unsynced write for each first open, and a dead process's slots are reused |

No fsync is needed, because whatever loses the page cache also ends the programs. A slot names the file as the servers
do, with the last acknowledged revision under it and a hash of its name. After a loss, another device's revision makes the view stale
from that revision, and the servers, which compare contents, decide whether that is a conflict. The device's own
revisions never do, since it showed everything before them. We record the acknowledged revision and not the queued save,
which may be lost with the index and would then be a parent that nobody knows: a conflict for a person working alone.
It moves on at each acknowledgment. At first it did not, and a colleague's touch on top of the editor's own save made a conflict.

The first option remains as the fallback, for when the file itself is missing, rotten or was refused a write. It needs
one bit in each entry, for whether another device wrote the content. Looking for the same kind of gap found three more:
views past the 16,384th were dropped at random, a new process could inherit a dead namesake's views and lose its own
with them, and a file that the servers merged with its equal left its views behind.

A doubted view moves on only to an op that follows it, since an old index sends old saves again. A touch queued *ahead* of the editor's
save broke that chain, so the view stayed behind and the next save began a second copy (the independent check's seed 3110). We first blamed the touch behind the save, and the
rotten index: the log showed a sound index, and a doubt left by an unfinished rebuild. Views now pass a touch that a save follows.
`TestRandomCrashesLeaveAnEditorOneConflictCopy` failed 36 of 500 seeds before, and none of 1,500 after. It loses no unsent save: a stale view moves on to its op at once,
so losing that op begins another copy. Curing that takes a third id in each view, for a copy that harms nothing. Not built.

### A second copy, outside the state directory

Two overwrites remained, and both were the loss of a record while its program lived: `exits` lost between a deletion and the write,
and the whole state put back from a backup, which looks like a plain restart.

| Option | Verdict |
|---|---|
| The servers reveal a restored state, by revisions of this device that it does not know | The dangerous case commits nothing: the editor only read. Nor can an offline start ask |
| Doubt every program that is older than the client | A conflict for a shell's `echo > file` after every restart |
| The file's inode or ctime | A snapshot of the disk restores those too |
| Only a digest in `/dev/shm` | It notices, but then knows nothing: needless conflicts, and the deleted content is still not brought back |
| Move both files to `/dev/shm` | A container's restart empties that, and each boot would look like a loss |
| One file for views and exits | Less code, but one loss then takes both |
| **Every write goes to both places, and the copy in `/dev/shm` is believed first** | Chosen. It lasts exactly as long as programs do, and a full disk does not touch it |

If the copies differ the index may be behind too, so the views are doubted as after a rebuild. We did not start a rebuild: a kill between
the two writes looks the same, and would send unsent saves to quarantine. The file now keeps its image in memory, which replaced the
callbacks that wrote every record again.

Random backups among the mishaps lost a revision in 3 of 4,800 seeds, for two reasons, and in none of 10,000 once those were fixed:

- After a restart any op answered at an exit's name ended it, even a backup's replayed one. An exit now says whether its program has written.
- A backup from the midst of a quick save sent that save's deletion by itself. The deletion is now void if the exit has ended.

One in 20,000 further seeds showed that a deleted revision was not brought back if a stale edit had revived its file meanwhile. It now is, at the price
of a needless copy when a colleague's edit merely beat the deletion. A review found that the copy outside was believed even after a run that could not use it.
Both copies now count the runs that changed them.

**What is left** is the loss of both at one restart. We considered doubting every running program whenever the copy in `/dev/shm` is missing. But it is missing after
every boot, and a backup from an earlier boot under an emptied `/dev/shm` looks exactly like that. Each shell that was opened before the client would then make a
conflict of `echo > file`. A boot id would catch only backups from the same boot, and no doubt brings back a deletion whose record is gone. A container's
restart, which does empty `/dev/shm`, also ends every program that the client can see, unless it shares the host's process ids.

### Paths, not files

Asking which name an open came by showed a wider hole that needed no race. Views were of files, and passed to another file only when
sync took the name within one directory. An editor overwrote a colleague's `d/doc` if `d` had been renamed or deleted and made anew, or if another
local program had emptied the name first. Each process now has a set of the names that it has read, and one record for each directory that it has read in,
with the hash of that directory's path. A save of a foreign file with no view consults those. That replaced the marking of
namesakes at each arrival. A record for each file's path would be simpler, but doubles the writes and does not cover a program past 16,384 files.

An open that found a node by its old name may arrive any time later, and we had guessed one second.

| Option | Verdict |
|---|---|
| A new node for a moved file | Open descriptors and locks belong to the old one, and it does nothing for directories |
| ESTALE for the first open of a moved node, since the retry shows its name | Exact, but the kernel retries once, and not at all for overlayfs or fanotify. Ordinary opens could fail. Not built |
| Every later open may have come by the old name | `cp` from a moved file over its successor would make a conflict |
| **Only a process that started before the kernel heard of the move may have** | Chosen. No time limit, and `cp` is a new process. A file manager that was running must read the successor first |

`TestRandomChangesOfHandsOverwriteNothingUnseen` then set two editors, a colleague who moves and replaces files and directories, a local program that tidies
them away, and every loss of state against each other. It lost a revision in 9 of 2,000 seeds, then 11 of 8,000, 4 of 12,000 and 2 of 28,000, as these were fixed:

| What happened | Now |
|---|---|
| Another program deleted or moved the file, and it came back with a colleague's edit. Only a *replacement* made views stale | So does a return with other content |
| The directory changed hands between a save's deletion and its write | Exits are looked for in every directory that has had that path |
| A restart forgot the name that a program had moved a file from, or had first read it by | Exits and aliases keep those |
| A program moved a namesake that this device had written, an edit followed, and it deleted that as its backup | The move gives it a view |
| A restored index still showed the deleted file, so nothing was brought back | It is sent all the same. If the file is alive, the servers merge the two |
| That merge was a revision by this device, so after a lost index the colleague's bytes counted as its own | Only a signed op id, or a restore in this run, counts |

A review's own random test added one: a backup's move can follow a stale save into its conflict copy, and the exit stayed with the original's id. Deleting the
backup then deleted a colleague's edit of the copy. The exit now passes on when the servers answer the move. Passing it when the entries merge was too late,
since an edited copy has arrived by itself and never merges.

Two more seeds in 15,000 had one cause: a doubted view was judged only as a revision arrived, and an old index can already show one that the program never saw.
It is now judged at the save too. The test of slow saves also demands the editor's own last save.

That demand failed once in 21,000 seeds: a rebuild refreshed the view of such a backup, on seeing the program's own save there. It now leaves a backup's view stale.

Guarding that backup lost nothing, but the independent check (seed 5098) showed the editor's work living on under a name that it believed deleted. The write now moves the
copy back, onto the taken name, so that the servers give it a conflict name. Which file to move back is known only in memory, so after a restart the guard alone remains.

Bringing back a file that is at its name went too far. After a restart it also applied to a move, and to a save that had ended, so a colleague's superseded revision
came back as a needless copy (the independent check's seed 5120). The random tests ask only that nothing is lost, and could not see it. It now needs a queued deletion, and no write since.

### CI's seed 107

It failed 2 runs in 200, and the fault was the test's. Its colleague found no file, the file arrived, and the colleague's `O_TRUNC` replaced it
having read nothing. We considered counting a failed lookup as a view. But the kernel caches absences, and does not tell `stat` from `open`,
so a script that waits for a file and then writes it would conflict. The colleague now creates exclusively: no failure in 600 repeats,
8 of which hit that window, nor in 30,000 new seeds.

## Hard links

Refusing them breaks `cp -a`. Syncing them needs a concept that the servers and other systems lack. So the names
share one inode on the device that made them, and each is a file of its own everywhere else. A save through one
name is a revision of each. A remote change to one name gives that name a new inode.

## Evidence

`go test ./internal/device/files -run Random -seeds 1000`: three devices make colliding changes of every kind,
offline and online, with kills, power cuts and snapshots, against the real folder state machine. They must end with
equal trees, in the mount and under `files/`; commits must stop; and every content must be present unless someone
replaced it while looking at it. A second test adds files that stay open and writers that die. After each step the
core's derived tables are recomputed and compared. The seed fixes the changes but not how goroutines interleave.

Thousands of seeds found three ways to lose content that hundreds had not, all where two names stood for one file:

- A conflict copy could appear while the same save still showed under the original's name. Removing either then
  removed both. The copy now waits for the original to switch.
- One device renames `x` to `y` while another copies `x` to `y`. The servers merge the copy into the moved file, so
  the second device's deletion of `x` followed it there. A move by another device now beats a deletion.
- One seed in about 4,000: the same merge, followed by an *edit* of `x` instead. The edit followed the moved file, and
  the old content was left only in history. Refusing to merge into a moved file would have made conflicts of identical
  files that were saved slowly by rename, which is far more common. The first fix remembered the last device to merge a copy,
  and made its edit from before the move a conflict copy. That was one case of many: see "Merging into a moved file" in
  [metadata](metadata.md).

With 150 seeds and the race detector, seed 88 failed one run in seven: a file was listed, and had gone when it was
read, with the device at rest and no time passing. For a while the test walked again, which hid the cause. A stack trace
at the step showed it: settled deletions were looked for every 20 ms, and a new process's first read also woke that loop.
So a deletion whose time had come left with the next read, and released a waiting move under the walk. The loop now
sleeps until its earliest deadline. Deadlines are rounded up to 5 ms, so that a burst shares its wake-ups.

An append through a handle whose name has gone once released the old content from the test's accounts outright. Now it
does so only if the longer content shows under a name, and that is then owed in its place.

## A name that changes hands

The loser of a race to create a name moved to its conflict name at once, and the winner then began to download. So
the name was absent for one download. The same held for a move or a directory that lost, for an ignored file in the
way, and for a device catching up on a deletion followed by a new file, or on a log rotation.

| Option | Verdict |
|---|---|
| Show the winner at once, on demand | Going offline then turns a readable name into EIO |
| Show the loser's bytes under both names | Two names for one file, which has lost content before |
| Mark each file that is ready to leave, and have the successor push it out | Stale marks can form a circle |
| **The leaver looks along the files that each take the next one's name, and waits if the last needs bytes** | No state but a map of wanted names. Chosen |

When the download ends, the whole chain moves and the new file is installed in one transaction. The search at first gave
up after 256 names, for fear of quadratic time, and the 257th name of a longer chain was absent for the download. Now one search
clears every file of the chain for that transaction. Testing it showed a second gap, with any length of chain: a snapshot comes in
pages, and a file left its name before the page with its successor. Moves and removals now wait for a snapshot's end. A gap that
the history really has, and that a device learns in two updates, is shown as it happened.

A file that was edited and moved used to move first, so its new name showed bytes that it may never have had. It now
downloads first and moves in the same transaction. If the move is blocked, the old name shows the new bytes meanwhile.
That also ended a circle that one seed in 8,000 found: a directory waited, as a conflict copy, for the empty file that it
had lost to, which waited to move into it.

## An exchange

`RENAME_EXCHANGE` is three moves, the first to a spare name. That first move was published like any other, so a save by exchange
created and deleted a file that no program had made, and a fault between the two left it on every device. The independent check
found it. The spare name now reaches the log only where an id has to change places, as for directories, and the three moves then
leave in one commit.

## A body that an edit borrows

An edit through an inode that sync has replaced is an overlay on the body of another entry. The first fix had such an
edit take a body of its own, and had no test. Writing the test showed that the borrowed body was then deleted as
garbage: a body with one user has no row in the table of shared ones, so the borrower was counted as its only user.
Any overlay now counts its body's existing user, and the ordinary rule for shared bodies does the rest, also after a crash.

## A touch is not authorship

When nothing says what a program read, it may replace this device's content but not another's. "This device's" was first
taken from the revision's author. The independent check found the hole in one run of sixteen: an offline touch, committed
after a colleague's edit, is a revision by this device that holds the colleague's bytes. With the file of views lost, an
editor's save then replaced them silently. Only a revision that itself wrote the content counts now. The price is a needless
conflict copy for one person's moved file when the index and the views are lost together.
