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
- It owed every fsynced save its own revision. Offline and on top of rot a save has no hash, so a second edit
  joins it. That is a real limit, and the manual states it.

Another reader checked these corrections and found two wider than their reasons. Both were narrowed.

## Limits

Each new range of 50,000 faults went on finding one to four rare cases, mostly of three faults in a row. The last two ranges, from seeds 300,000 and 400,000, found
nothing and one needless download: seed 401,967, where a missing disk, a rotten index and a power cut in the rebuild
follow each other. That one is not fixed, and more surely remain.

It has one sick device, a peer that never races with it, and servers that never fail. It does not use symbolic
links, hard links, directory renames or files on demand; the core's own random test does some of those. A seed does not fix
how goroutines interleave, and about one failure in three needed several tries to show again.
