# Plain files and crash recovery on a device

## The problem

`STATE/files/FOLDER/a/b.psd` must be the last finished save, as a plain file. But a save may not wait for an fsync,
a directory rename must cost one operation, and after a power cut any unsynced change to the index or to a
directory may be missing, each on its own. Recovery may only look at what was in flight.

## Options

| Option | Verdict |
|---|---|
| Keep the bytes in that tree, and rename there in step with the mount | The index and the tree disagree after a cut, and finding a file's bytes becomes a search. The old save is gone before the new one is durable |
| The same, but lazily, with an intent logged before each move | Correct, but swaps and chains of renames need parking and two barriers a round, and every read has to know where its file is at that moment. We designed this and did not build it |
| **Bytes never move; the tree is hard links to them** | Chosen |

Each version lives at `store/ID` for good. `files/` is derived state that the core never reads through, so it needs
no protocol: the index lists the places that may be wrong, and putting one right can be repeated at will. Damage
done through `files/` still reaches the real bytes, since it is the same inode. A file there with a single link was
put there by someone else, which is how strays are told from our own leftovers.

The costs: one more `link` for each file, in the background; a backup tool that ignores hard links takes twice the
room; `files/` must be on the same disk as the rest of the state; and a deleted or replaced link is noticed only
when the file is opened or scrubbed.

## The order of things

A sealed save is readable and sent at once, with no fsync. Its entry keeps the earlier saves until it is durable,
so a power cut falls back on the newest that survived. A background round then:

1. syncs new versions and the index;
2. applies them to their bodies, and lets go of the earlier saves;
3. syncs the index again and updates `files/`;
4. in a lull, syncs the disk and deletes what nothing names.

The first round comes 50 ms after a change. The pause doubles, up to 800 ms, while saves keep coming.

An op is written to the index before it is sent, but not synced. If the power fails in between, the device has
forgotten an op that the servers applied, and hears of it as it would from anyone else. The one way to send it twice
would be to seal the same marked draft again, so a draft draws its op's id when it begins.

A save that the index never learned of was at first dropped, as any unsynced write might be. Then rot in the index's
unsynced tail, after a mere kill, silently lost a closed save. Drafts are now numbered, and the index keeps the last
number that it heard of; a later one goes to quarantine unless the servers turn out to have it.

An op whose bytes did not survive is sent all the same. It may have been committed already; only the servers' answer
that blocks are missing proves that it was not, and only then is it taken out of its file's chain.

## One transaction for each hold of the lock

The tables that follow from the entries (names, uses of each body, garbage, places to put right, what recovery must
look at) are updated in one place, by comparing each changed entry with its old self as the lock is released. We
first planned explicit reference counts at each call site, and gave that up on paper: a rename over a hard-linked
file with an unsent save touches five holders.

Entries may share a body: hard links, a queued op whose file was renamed, and a name that keeps its last save while
the old file has been moved away. We first avoided sharing case by case, which left a name absent, offline, after
its unfinished replacement was discarded. Now any body may be shared, and one check before an edit is applied in
place gives it a body of its own if anything else still stands on the old one.

## What the random test found

- Step 3 at first ran without its sync. A link could then outlive the mark that would have removed it.
- Marks were cleared on the belief that tidying had synced the disk. It skips that when it has nothing to delete
  yet, as happens offline, and a cut then lost all of `files/FOLDER`.
- After a crash a directory's old place may hold anything, so the first round links moved directories anew
  instead of renaming them.
- A disk too full to write the index could never be freed, because deletions waited for the index. On ENOSPC they
  now go ahead. (Found by reading, not by the test.)

## What the independent check found

- **A download kept no fallback.** The old revision was put among the earlier saves, and dropped again two lines later, when
  retiring its node saved the entry. A power cut in the next 50 ms then left the name absent until the device reconnected.
  Our own tests looked only after it had.
- **The client froze for 20 s.** A write fetched a block under its draft's lock, `stat` waited for that lock under the core's, and
  the connection waited for the core, so the block was never read. Making the size atomic would have cured one caller of
  five. Instead an operation that meets a missing block gives up its lock, fetches, and starts over with the block in hand.

## A restart with everything unsent

Recovery costs what was in flight, and offline that can be everything. With 100,000 unsent files the mount takes 2.4 s
(`BenchmarkRestartUnsent`), against a goal of 1 s. One profile of the core's start, on four cores:

| Step | s |
|---|---|
| Read the index, 49 MB | 0.12 |
| Replay the journal of drafts, 18 MB, make its versions, and write it again | 0.67 |
| Load the queue | 0.38 |
| Match each entry with its version, record it, and see what it needs | 0.99 |

No function has a tenth of it, and switching the collector off gained nothing.

| Option | Verdict |
|---|---|
| Let a queued op borrow its applied body, so the journal can forget it | About half. But the journal is what names unsent work after the index is lost. Not built |
| Mount first, and recover each entry when it is first used | Meets the goal. But every path through the core would have to know of entries that are not yet judged. Not built |
| **Leave it** | 23 µs for each unsent file, and none once they are sent |

## Two records of one seal

The journal of drafts and the index each say that a save was sealed, and either write can be lost alone. Recovery believed the journal about whether
there was a save, and the index about what it held. Both were wrong once.

| Found by | What happened | Cure |
|---|---|---|
| One seed in about 5,000 of the storm test | A program synced a file, closed one descriptor and wrote on through another. A power cut took the draft back to that close, which is a finished save, while the index kept the later seal. The device sent the earlier bytes under the later hashes, which the servers refuse for ever | The index takes on the content that survived. The op keeps its id, in case the later save was committed |
| The independent check, on a disk that stays full | The index had room for the seal and the journal had not. After a kill an acknowledged save was quarantined as torn | A draft that hashes to what the index says is sealed again |

## What repeating the tests found

Fresh seeds find wrong decisions. Repeating the same tests under the race detector, on a loaded machine, finds wrong orders.

| Found by | Fault | Cure |
|---|---|---|
| A seed | A file that was moved over its equal kept its id. A colleague's edit of the old name followed it, and replaced the only copy | It becomes a new file. As a write to the old one it would be lost to a deletion, which is why it had been a move |
| A seed | Two directories merged while a file was leaving a name that the other used, and a second then left that name too | The first departure is published before the merge |
| A repeat, then 11 of 600 | A repair ended between a wait's last round and its last look, so the wait returned before the link was made | It goes round again if anything was repaired. None in 1,400 |
| A repeat | A repair made a body between the mirror's failed link and its look at why, which failed a scrub | It links again |

Two tidy-ups were weighed and left. A lost store's lacking bodies could be noted in the index as files on demand, in place of a marker and a scrub. But
unsent and hard-linked files cannot be on demand, so the scrub would stay for those. And `Draft.Spoiled` is no duplicate of a failed write: that may leave an append held, while
a write that was answered and then lost must send it to quarantine.

## A first link counted as a repair

A trial found healthy devices called sick just after they joined a folder. Joining audits the folder, and the audit skipped names that were marked for the *next* round,
but not those that the same round had yet to link. Each of those was "missing". The round now keeps its own list. The test failed 30 times in 30 before that.
