# The fault campaign

## The problem

Each recovery rule is easy to test alone. We expected the bugs to lie where two meet, or where one fault's
leftovers meet the next fault, and nobody writes those cases by hand.

## The design

| Choice | Other option | Why |
|---|---|---|
| The real core on a simulated disk, in one process | Real processes and mounts | About 150 faults a second on ten busy cores. A real cluster takes seconds to start, and a kernel cannot lose power after exactly its 17th operation. The real kernel has a smaller test of its own |
| Rounds that begin and end with device and servers agreeing | One long history, judged at the end | The checker can be strict: no fetch after an index fault, no quarantine after a power cut in a download. A failure is a story of five lines |
| Twelve rounds on one device, without syncing the disk between them | A fresh device for each fault | Several of the worst bugs below needed the previous round's leftovers |
| One fault counted for each thing done on purpose | The fault layer's count of failed calls | A full disk would count hundreds of times |
| Applications that edit without reading first | Read, then edit | A read repairs the rot, which hides the laundering that we are looking for |

The checker has no model of the client. It keeps, for each name, the contents that the name may end with, and
narrows that as applications are told that a close succeeded. It identifies content by SHA-256, which the client
does not use.

To see that it can fail, a test rebuilds it ten times with one defence cut from the source, and requires the
matching kind of breach. A client that rescans by size and time, under 3,005 of the same faults, published
unsaved content or a deletion 688 times. Each device stops at its first violation, so that understates it.

## What it found

The first run broke a promise about once in 100 faults. By then the layers had passed their own tests.

| Finding | Cause | Cure |
|---|---|---|
| A false conflict copy after a power cut in an editor's "move away and create" | Ops were sent once written to the index, not once synced. The cut brought back "moved, not yet published", and that was published too | Sync the index before a commit if such a state has ended since the last sync. Other saves still pay no fsync |
| The same again, twice | We first counted when the state began, not when it ended. Then we forgot that a killed client leaves it unsynced for the next one | Count the end, and sync once at each start |
| And a fourth time | That count read a cached outline of the entry, which had no agreed place. It showed once in 31,000 faults, because the simulated applications never paused | Keep the place. Half the devices now have applications that pause between calls |
| A file renamed back, or a temporary file published, after an index rollback | Changes that no op carried got new op ids | A stale index publishes only its queued ops |
| The same after rot and a power cut together | The witness of the index's position was not synced, so rot passed for a torn tail | Sync it |
| An fsynced save gone without a word | One zeroed page in the journal of drafts | Find a whole save by the hash that the index has; quarantine the rest |
| An fsynced save never uploaded | It sat on rot, could not be hashed at release, and the next save overtook it | Fetch and hash at the close that follows an fsync |
| A held file that read as empty | A small file is edited in a copy, and the cut came before the copy was filled | Such a draft is torn |
| A good save replaced by zeros in quarantine | Three quick read errors counted as loss, and the "remains" were copied through the same errors | An error is not damage: wait ten minutes |
| A scrub that passed a rotten file | After a restart an older version was taken for what the body held, so the repair went beside the file | Record in the journal that the body moved on |
| Uploaded saves quarantined as lost | A power cut between the last two steps of a rebuild | A rebuild that was cut short starts over |
| `wait` that never returned, three ways | A lost file stayed marked as damaged; a save on top of a lost one waited for a block that no longer existed; a retry was not scheduled | Each fixed |
| An fsynced save overtaken on a failing disk | Its seal could not be written to the journal, so it waited | A seal stays in memory until the journal can be rewritten |
| A copy and its original confused in a rebuild | A file went to the first entry that lacked its content | A name's own file has the first claim |
| A crash at start | An entry with nothing left in it encoded as an empty value, which the index drops | Forget it |

The crash-point test, about 2,000 points with up to four kinds of loss at each, found the first of these and then
nothing more. Single cuts were what the design had been reasoned against. The tests on real ext4 and xfs passed at
their first run.

## What it missed

Review and a separate audit on real mounts found three faults that it had not: a failed `syncfs` reported to the
wrong caller, a quarantined file that was renamed but not synced, and a closed save dropped when rot hit the
index's unsynced tail. The campaign empties the quarantine as soon as it has looked, so it never asks whether an
item survives a cut. And it lets a save with no fsync vanish in any crash, as the promise does. Each now has a test.

## Where the checker was wrong

- It called a torn copy a healthy save, because its bytes equalled the original's.
- It called it poison when an application edited blindly after its previous save had been declared lost. The
  result is that application's bytes on the last good revision, and the person has been told.
- It blamed one round for rot that the round before had left in a superseded save.
- It took a move and a create for one save however far apart they were, which a loaded machine stretched past the settling time.
  We first excused gaps over 300 ms, which was weaker. Now the campaign stops the client's
  stopwatch between the two, and nothing is excused.

On review, two of these corrections were wider than their reasons. Both were narrowed.

One "correction" was a mistake. The checker owed every fsynced save its own revision, and we excused saves made offline on
top of rot. The checker had been right: see [unhashed-saves.md](unhashed-saves.md).

## The second pass

After the first release we ran fresh seeds without pause, of the campaign and of the core's random tests, while the
client was being changed. We also read every error path, and tried each row of the peers' table on a real mount.

| Finding | Found by | Cause |
|---|---|---|
| An accepted file silently dropped | Campaign | A draft that a cut had rewound kept the op id under which its finished save had gone, so the servers saw a replay |
| A client that never started again | Campaign, twice in one run after none in 450,000 faults | A frame torn just after its magic is all zeros, and the CRC of nothing is zero |
| One file's edit "rotting" another | Campaign | A rebuild gave two entries one inode |
| A false conflict | Campaign | A draft still named a lost op as its parent |
| An fsynced edit gone without a word | Campaign | Rot in the journal after the edit was applied. The op now falls back on the body |
| An fsynced save quarantined | A new fault: a failing disk during recovery | Two read errors in a row made the index count as lost |
| Strays that were our own | Campaign, and reading | A body was freed before its last link had durably gone: on a full disk, and at a stop soon after a crash |
| Zeros in an unsent edit | Reading | The copy to a body of its own ignored read errors |
| A quarantined draft with bytes that it had cut off | Random test | The body was moved as it lay |
| A file lost by a move, four ways | Random test, about one seed in 1,500 | Two names stood for one file: a conflict copy shown while changes were still following into it, or equal content merged |
| A stack overflow | Random test | Publishing a tree that was leaving sync led back to itself |
| `wait` that never returned, four ways | Random tests, the independent check | A lost wake-up, a queue out of order, a damage mark with no retry, rot after a failed sync |
| No start on a full xfs disk; no room after a deletion | By hand | The socket needs an inode. Freeing waited for a lull |
| A failed write that could be read back | The independent check | The kernel fills its cache before it asks |

Three lessons. Every excuse in a checker deserves suspicion. In real time a simulated device seldom lived long enough to
tidy, so one in eight now idles for 3 s. And the finds came from new kinds of fault and from new checks at least as
often as from new seeds.

About 640,000 faults on fresh seeds ran during the second pass. Then came five runs of 60,000, each on new seeds and
each after the fixes for the one before. None found poison or loss:

| Seeds from | Reports |
|---|---|
| 5,000,000 | One needless quarantine: a body marked for removal as an unfinished download, then reclaimed by its hash. Fixed |
| 6,000,000 | Two needless quarantines, fixed. Two that we judge the checker's: a held draft that ended at a block boundary within one write (inferred, not reproduced), and rot that was replaced unread and came back rounds later. It now knows both |
| 7,000,000 | None |
| 8,000,000 | One needless quarantine: a scrub dropped from the cache pages that a failed `syncfs` had left unwritten. Fixed |
| 9,000,000, with that fix | One needless quarantine. From its story alone, it is one more way for a save to keep the name of a rename that a cut undid |
| 11,000,000, 30,000 faults | Four needless quarantines on one device (seed 11001668, 12 replays of 12, with and without that fix): the index is deleted, and in the next round every disk call but the first fails during recovery. See below |

So the rate of finds had not fallen to zero.

## The third pass

At one find in 50,000 faults, more seeds were a poor way to go on. Both open cases had needed two faults, the second
during the recovery from the first, and chance arranged that about once in a thousand rounds. So we changed the search:

| Change | Found |
|---|---|
| Read every error path for one pattern: an error taken as evidence | Seed 11001668, and nine more places |
| Fail the disk at the first call of a start, then at the second, and so on | A link that outlived its body, in its first run |
| Rounds that always add a second fault: a failing or flaky disk, a cut, a lost index | Most of the table below. At first about one real find in 3,000 faults |
| Bad sectors, which fail until they are written | A client that never started again |
| A log of every disk call with its callers, patched in for these runs | Each rare failure was traced from its one occurrence. Few replayed |

### An error is not evidence

Seed 11001668 was two instances. An index that could not be read for 300 ms counted as lost, and the rebuild then
quarantined every file that it could not hash. We weighed three cures:

| Option | Verdict |
|---|---|
| Always fail and retry | One bad sector in the journal would keep the client from ever starting. It did |
| Wait a fixed time, as for unsent saves | Ten minutes at each start, and still wrong for a longer outage |
| **A control experiment: write and read another file between tries** | Chosen. If that works, the sector is bad, and reads as zeros: rot, which every format already handles. Any error that is left proves nothing, so callers have one rule |

With four tries, a disk that failed one read in four at random passed for a bad sector once in 150,000 faults. There
are now ten. Unsent saves keep their ten minutes, since network storage can lose one file for a while.

### What else it found

| Finding | Cause |
|---|---|
| **An fsynced save lost to one power cut** | An edit copies out the block that an earlier unsent save needs. A torn copy was trusted after the cut, and not made again. Offline rounds had never lived long enough to apply a save; two kinds now do |
| An unsent save's body removed | Rot in the journal made an applied save look like an unfinished draft, which was discarded with its body |
| An fsynced edit given up, though the servers had its base | Rot in a save that was not applied yet never asked the servers. A full disk keeps a save in that state. Found by the independent check |
| Old pages over new ones, three ways | A redo that failed was repeated after later edits; a torn `Settle` entry; a reclaimed body ordered after its own edits. The third became harmful through our cure for the second |
| A good file taken for rot | After a failed redo the store believed that the body still held the base |
| Seed 9002221: a sent save quarantined | The journal and the index each kept the save's name, and a cut could leave them apart. Three earlier fixes had each re-aligned one case. The journal now keeps former names too |
| A save swept up without a word | The index and the journal were both damaged before it was linked. Leftover bodies are then looked up on the servers |
| An item in quarantine healed itself | It shared an inode with a body, which an older index named again |
| 157 good files quarantined | `store/` was removed, and reads got there before the scrub, which the campaign always ran first |
| Edits taken for rot | The index was restored together with its witness |
| All of a folder unlinked from `files/` | One failed `Lstat` of its directory. The same pattern, which our reading had missed |
| An unsent save given up after ten minutes | The whole disk was failing. Found by reading |
| A torn download taken for an orphaned save | Our cure for the swept-up save. One bit of a body's id now says whether an application wrote it |
| A plain file with forgotten bytes | A queued save stood on a body that a forgotten one had edited. Once in about 500,000 faults |
| `wait` for 12 s, then for minutes | Each save piled on a lost one paid two pauses in turn. Then gateways rationed the searches for blocks that nobody has, and the repair loop used up the ration |

Our wrong guesses: that the slow `wait` was one back-off (the fix for that left the ration), and that a quarantine of a
current revision came from a failed lookup (the file was rotten when it was set aside).

Three of the second faults needed the checker to ask less. Applying an edit again can mend rot before anything sees it, so
its bytes are not demanded in quarantine. Tampering is synced first, or the cut would undo it. And a bad sector under an
unsent save is not combined with a lost index, since the ten minutes outlast a round.

## The spool

A stream's appends are answered from shared memory ([why](mount.md#the-spool)). That came after the campaign, which ran without it.
The simulated disk now has such memory: a kill freezes a copy of it, and a power cut empties it. Three new faults each write a real
stream of over 4 MiB. They cost about 35 ms of processor time for each fault, so they are not mixed into every kind.

| Fault | Before | Cure |
|---|---|---|
| A kill, a cut, or a failing or full disk, at each operation and in recovery | Nothing in 366 faults. After a kill the checker demands every write that was answered | |
| Flipped bits in the spool | All of 12 devices failed within three rounds: six uploaded the damage, five held it, and a damaged length crashed one | A CRC from the writer's buffer, in one word with the length |
| A spool beside a restored backup, or a draft that rot took back to its fsync | All of 52 devices held a file that nobody wrote: the old bytes with the new tail | A slot names the journal entry that its stream began after, and never continues a draft that ends in a sync |
| An error behind the writer, and then another write | Held, with every read failing. Found by reading: the campaign's scrub tidied it away first | It is torn |

The spool had been reasoned about as the process's own memory, whose faults we cannot detect. But it is a file with a name, it outlives
the process, and page sums were taken from it and not from the program's buffer.

| Where to check | Verdict |
|---|---|
| Only at the next start | Leaves the upload of damage |
| In place, before the slot is stored | The slot then waits behind a slow disk, unguarded |
| Page sums taken at the write, and handed down to the store | One pass instead of three. But a stream need not start on a page, and a short last page's sum must change in one step with the length. Not built |
| **In a private copy, while the slot before is being stored** | Chosen. Its cost was not timed apart; [the mount's figures](earlier-figures.md#in-the-mount) include it |

## The last pass

| Finding | Cause | Cure |
|---|---|---|
| Seed 940, in the default run once the streams had reshuffled it: a needless quarantine with no name | A power cut left the torn body of a save that no record named. Two scrubs found it, but only noted it in the index for the next tidy, which crashes kept off. Then the index rotted, the journal had a torn tail, and the rebuild had to take it for lost work | A scrub frees such bodies before it returns. Between the cut and the next scrub the same two faults would still put it in quarantine. That is right: a torn tail and a zeroed last page look alike |
| Seed 12001153: one needless fetch. Made into a fault of its own, **it destroyed an fsynced save without a word** on all of 183 devices | The whole device was restored, witness and all, and went on. Then only the index was restored, from a later backup. It had the same lineage and a higher position, so it passed as sound, and the new save as one that it had finished with | The index lists the last 32 runs that changed it, and the witness names the latest. A new lineage at each start would need no list, but would rewrite the index each time |
| Restoring random subsets of the state directory over unsent work: a save swept up in 17 of about 2,800 rounds | The index, the journal and the plain file all went back. Leftover bodies were only looked into if the journal was damaged, and an old one is whole | The anchor says how far the journal had got. Looking into them in every rebuild would be simpler, but would quarantine what any power cut left, and read the folder's whole history. With kills added, 98 of about 6,300 such rounds still lose a save unnoticed. All restore both records. In those that we read, the restore also overwrote the bytes or their plain file, or the client had not tidied since the backup. The manual lists that |

A kill had only ever come between an application's calls. Killing after any disk operation, then again in recovery or with a power cut, found
nothing in 40,000 faults, and is now one of the kinds.

Every finished run of this pass, in order, each on the code of its moment:

| Seeds from | Faults | Reports |
|---|---|---|
| 1 | 30,141 | Seed 940 |
| 1 and 11,000,000 | 60,914 | None |
| 12,000,000 | 45,554 | Seed 12001153 |
| 13,000,000 and 14,000,000 | 106,022 | None |
| 15,000,000, only second faults; 16,000,000, only streams | 25,861; 6,440 | None |
| 17,000,000, only kills; 18,000,000 | 40,572; 60,467 | None |
| 1 and 30,000,000; 31,000,000 | 121,146; 30,452 | None |
| 1 and 32,000,000 | 121,053 | Seed 32004588 |
| The same, with that fixed | 122,078 | None |

Seed 32004588 replayed 18 times in 32. A `syncfs` fails in one round. In the next, a page rots beneath the cache, the file is edited in place, and two scrubs
pass it. From the trace and the code: our cure for the run from 8,000,000 leaves the cache alone for any untidied edit once a sync has failed, even a later edit.
A scrub now tidies first if a sync has ever failed, which took that seed from 10 failures in 32 to none. Our first test of it passed without the fix:
with every sync failing, the index's fails first and the `syncfs` is never tried. The test now fails each sync in turn.

The core's random tests passed 14,000 fresh seeds each; the one for slow saves came later, and passed at least 9,700. Unused seeds gave two finds,
and both looked harmless. The three that lost or spread data showed as such only under a fault that was written for them.

## A lack of resources

With more files held open than the client had descriptors, 28 of 30 fsynced saves were given up as lost. The control experiment was to blame:
opening `store/ID` takes two descriptors and the probe takes one, so with one left the disk "worked" and the file did not. And every
error but two counted as a failure of the disk.

| Option | Verdict |
|---|---|
| Add EMFILE, ENFILE and ENOMEM to the harmless errors | The next error that nobody thought of is evidence again |
| **List the errors that can be a file's fault (`disk.MayBeDamage`)** | Chosen. Reading every place that judges from an error found more: a repair, a scrub, the copy of evidence, a seal repeated in recovery and a save waiting for its hashes among them |

A full disk was one of them. ENOSPC from the probe counted as "the disk answers", so a disk that was full and failing read as all bad sectors.
It must now read some other file.

| To keep programs from using up the descriptors | Verdict |
|---|---|
| Refuse opens past a count | Files open lazily and need one to three descriptors each, and held drafts keep theirs with no program. The count must be pessimistic, and programs fail |
| Close the least recently used | Needs a shared lock and a count of users on every read |
| **Keep half the limit, and open any further file for each call (`disk.Rationed`)** | Chosen. Nothing fails, and below the ration nothing changes. A stored file never moves, so its name will do. The cost past the ration was not timed |

With a limit of 1,024, 300 processes held 1,200 files open for writing, and everything synced. Each writing process still takes a descriptor
of its own, and up to 128 more are cached for `/proc`. At a limit of 256 the same run failed opens, stopped sync until the files were closed, and held 52 saves.

## Editors

Each open was by a new process and the peer never raced, so no round could show a stale editor. The first checker could not be stretched to it:
it says what each name may hold, and after a race that depends on the order of arrival, which is the client's business.

So every edit puts a mark of its own in the document and keeps the marks that its program had read. The bytes then say whose work a file holds,
under whatever name it ends. A colleague's mark is owed until someone entitled destroys it. The absence of a conflict copy is demanded only where
the device had caught up and nobody raced until it next did. Against the stale-editor logic that came before package `seen`, 16 devices of about 20
lost a colleague's edit within twelve rounds. Against `seen`, which had passed its own tables and random tests:

| Finding | Cause | Cure |
|---|---|---|
| A job moved a file aside, a colleague's edit followed it, and the job deleted its backup | A program that never read had no record until its save ended | It knows a file from the moment that it begins to destroy it (`Take`) |
| A job replaced a new file at a path that it had saved before, two ways | The first file was moved during that save, so only its new path was recorded | The same |
| A stale patch landed on a colleague's file | The program knew it only by its path, and it was moved between the open and the write | A writer is judged by a former path if it has no record of the present one |
| A temporary file replaced what arrived after it was begun | Its age was only in memory, and the client restarted | The index keeps it |
| A child overwrote for its stale parent, three ways | The parent's "has read" was lost: by a deletion after its records were, by the order in which a restart loaded them, and by a save through a backup's name | No later record undoes it |
| Every editor overwrote after a restore | The restored note was from an earlier boot with more runs, so this boot's whole log was passed over | Runs are compared only within a boot |
| A needless conflict copy for an editor that was current | Another's stale save displaced the record of this device's last one, which came back as a colleague's | A stale save is not recorded as sent. A further save on top of it still is: seed 63000302 of `-only editors`, not fixed |
| EIO from a sound disk just after a power cut | A torn index takes no changes until it is rewritten, which passed for a disk that refuses | The start rewrites it |

Nearly all needed a child, a move in the midst of a save, or a restart. The later ones came about once in 10,000 to 20,000 faults, and that rate had not fallen to zero.

Three whole campaigns of 31,000 faults, from seeds 1, 50,000,000 and 51,000,000, found nothing. Only four kinds of round in 39 have editors,
so the findings came from running those alone.

Where this checker was wrong, or asks less:

- It let a child move a file for a parent that had only saved it. By the rule that child is a job.
- It owed a save that the colleague had read and deleted before the program's last step.
- It blamed a program for moving its backup over a file that it had never known.
- The simulated disk had no ctime, by which the client tells a restored note. A snapshot that keeps ctimes, from an earlier boot, with `/dev/shm`
  emptied as well, would still pass for a reboot.
- A backup made in the midst of one round brought unsent saves into another.
- An open that reads nothing cannot be told from a read that the kernel's cache serves. If the name is showing another program's stale save,
  or one that is then lost, that open costs the opener one needless conflict copy. The checker allows it, and no loss.
- With the state directory and `/dev/shm` both gone, a device cannot tell that it ever ran, and an editor that is still open overwrites.
  Treating every first start as a loss of records would give conflict copies on each new device. The campaign leaves one of the two.

## What the tests cost

Under the race detector, this package and the core's took 478 s and 487 s of CI's 15 minutes. We suspected the simulated disk's copying. It was
a seventh of the time, and we left it alone. The rows are a slice of the crash-point tests, run once each on five cores of a busy machine.

| Change | Why | Elapsed | User | Kernel |
|---|---|---|---|---|
| None | | 76 s | 81 s | 113 s |
| Skip the empty slots of `views` and `exits` | Each start decoded 2,046 of them by reflection | 70 s | 63 s | 108 s |
| **And `GORACE=clear_shadow_mmap_threshold`** | The detector maps a large buffer's shadow afresh. Each page then faults back in, and interrupts the other cores | 22 s | 44 s | 9 s |
| `GOGC=400` as well | Not kept | 21 s | 42 s | 6 s |

Go's own profile cannot show time in the kernel; `perf` did. With the long tests also run beside each other, the packages took 131 s and 94 s
on those five cores. No case or seed was dropped.

The tests that remove a defence stop at 20 violations or 5,000 faults, so they could fail by chance. They now also stop at the first of the
kind that they need, which took the sixteen from about 290 s in all to under 100 s. In one count, the scarcest had 5 of the
kind that it needs, and the slowest had 17 when its faults ran out.

Repeating the kernel tests found one fault, in a test. A mount namespace that another test makes keeps a copy of every mount, so
a file system that was shut down stayed alive, and mounting its image again brought back the dead one. `unshare -m sleep 12` beside the test reproduces it.
Every remount now uses a copy of the image.

| Repeated on a busy machine | Runs | Failed |
|---|---|---|
| The kernel tests, with the race detector | 16 | That one |
| This package, with the race detector | 9 | None |
| Campaigns from seed 40,000,000, while the device was changing | 247,934 faults | None |
| From 1, 41,000,000 and 42,000,000, at `c5fd728` | 183,059 faults | None |
| From 1 and 43,000,000, at `021c6b1` | 123,087 faults | None |

The device's own tests and the independent check found faults in those same builds, so a clean campaign says little outside its limits.

## With the intake in front

At `86c7a4e4`, 31,251 faults from seed 54,000,001 poisoned nothing, and broke promises on four devices.

| Seed | Report | Cause |
|---|---|---|
| 54000212, 54000964 | A good save was lost: once discarded as held, and once quarantined with a lost index | A write failed before it changed a byte, and the held file was discarded. The discard outran the check that it equalled its last save, so a later copy of the good file was held. The fault is older than the intake. **Fixed** |
| 54000561, every time | `wait` returned without a killed run's last file, after a failing disk. It arrived within 2 s, marked | A draft keeps its turn in the queue while its program is awaited, and a restart did not count those turns. So **a later marker passed the save,** and so did `wait`. **Fixed** |
| 54001280, every time | Three needless conflict copies of an editor's saves, after the state directory was restored. No run is in that round | Below. **Fixed** |

With that fix, 30,533 faults from seed 54,100,001 poisoned, lost and quarantined nothing. Seeds 54100361, 54100365 and 54101311 made five more such conflict copies, each after a restore.
We had feared a fault of the intake's. It has no part in any of them: two come of [the rule for a state that goes back](bugs/an-old-disk-offered-a-conflict-copy.md), and one of remembering only a file's last save.

| Seed | Cause | Cure |
|---|---|---|
| 54100361 | An editor read the file after the restore. That equalled its record, so the record kept its old date. Its child's patch then made it "know another state" | A program that is found to know what the file holds is up to date from then on |
| 54001280 | An editor knew a save that went with the state, unsent. It was held stale on that save's own parent, and each later job worked for its reader | The notes name the lost op. Whoever knows it is not stale on a revision of the servers', unless that is a colleague's |
| 54100365 | The lost save had displaced the record of the last one sent, which came back as a colleague's | While a file has a lost save, this device's revisions count as built on what that was |
| 54101311 | It did not show again, in 5 tries before these cures and 6 after | |

We weighed ending the rule once the device has caught up, as a rebuild does. It is simpler, but needs the servers' heads at each start, and lets an editor replace its device's saves unread.
The lost op is known only until the next restart, and only if it had been queued. Otherwise the cost is one conflict copy, as before.

### Fresh seeds after that

A first run from seed 55,000,001 grew to 68 GB, and the kernel killed it. A ten-minute timer kept each stopped client in memory; it now holds a weak pointer, and the campaign stays near 4 GB.
The second played 32,313 faults on 1,471 devices, and poisoned nothing. **Four devices broke promises.** Each seed does the same at `de0ad409`, so none comes of the changes since.

| Seed | Report | Cause |
|---|---|---|
| 55000822 | **A colleague's new file was deleted unread** | A job wrote for a stale reader, and its file was moved meanwhile. Only a writer that is not stale was recorded under the path that it opened, so this one's next save there passed for a stranger's. **Fixed:** a stale save is known by its file's former paths too |
| 55000300, in two replays of three | A good copy was held, and the campaign's person discarded it | An earlier copy had been cut off just after its last byte, held and discarded. Its bytes then counted as a held file's, though they equal a good one's. Only a file's own last save clears them. Marked |
| 55001159, 55001337 | Three needless conflict copies | By the stories, the device's last reading was of a save on its way into a conflict copy, and a later job worked for that reader. The checker may ask too much here. Marked |

With that fix, 31,124 faults from seed 56,000,001 poisoned nothing. Seed 56001208 held a good copy, which its person discarded, with the same story as 55000300. Seed 56000047 made one needless conflict copy, in three replays of three.

**Seed 56000047 is the marked fault of 55001159, with a restore in the colleague's place.** An editor had read a save that went with the state, and the records of programs were lost too. So its saves went to conflict copies, and the device's last reading was of one of those.
The next job worked for that reader. Sparing the job would let `cat f >/tmp/x; cp /tmp/x f` replace content that nobody here has read, so it stays, and the seed has joined that test.

#### A copy that equals a discarded one

Equal bytes cannot say whether they came from the good file or from its cut-off copy.

| Rule | Verdict |
|---|---|
| The copy is good if its own program has read a good file with those bytes | Misses `rsync`, pipelines and the campaign, where one process reads and another writes |
| As a held file is read, look for an equal one among all files | A pass over millions of entries for each |
| As a file of the trace's size is opened, compare them | Reads every such file twice, for good. And in seed 56001208 the original has a bad sector until that very read repairs it |
| **The trace remembers the last file of its size that was read. A save that equals the trace is compared with that** | Chosen. Nothing more is read until a save would be held, and it outlasts a restart |

Such a save is marked, and not passed: a stump can equal a good file by chance, as a header equals a template. What the held file's own readers copy is still held.
If another file of that size is read between the original's reading and the copy's close, or the original lies outside the mount, the copy is held as before.

### The last seeds

| First seed | Build | Faults | Poisoned | Lost | Devices with needless conflict copies | Healthy saves quarantined |
|---|---|---|---|---|---|---|
| 57,000,001 | `67a418b7` | 30,891 | 0 | 0 | 3 | 1 |
| 57,100,001 | The same | 30,964 | 0 | 0 | 4 | 1 |
| 57,200,001 | `170a0e83` | 30,777 | 0 | 0 | 1 | 0 |
| 57,300,001 | `889c6b33`, with the last fixes | 31,304 | 0 | 0 | 1 | 0 |

| Seeds, and in how many replays of four | By their stories |
|---|---|
| 57000729 (4), 57100111 (2), 57100908 (2), 57101103 (4), 57201243 (not replayed) | A job worked for the last reader, who had read a save on its way into a conflict copy. That is the marked fault above, and the commonest that is left |
| 57000386 (0), 57100949 (4) | The index went back, and then the whole state did or was lost. A current editor's next save but one became a conflict copy. Not traced further. Marked |
| 57300111 (4, and 4 with `170a0e83`) | Three copies among editors, after the state was restored. Not traced |
| 57001047 (0) | The checker's mistake. An edit left only under its temporary name, and a later one that had rightly lost a race carried its mark |
| 57100555 (0), 57001275 (0) | A nameless item, and a healthy copy, in quarantine after an index was put back or lost. The known issues have both |

## Limits

It has one sick device, and servers that never fail. The colleague races only in the rounds with editors, where the disk neither rots nor fails,
and no two programs write one file at once. Every process that ends a save is taken at its word. It does not use symbolic
links, hard links or directory renames; the core's own random tests do, with weaker checks. A seed does not fix
how goroutines interleave, and about one failure in three needed several tries to show again.
