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

## Finer cases

[The manual](../docs/integrity.md) gives the rules. These are the cases that they came to at `5bf5791d`.

Offline, a read of a rotten page fails with EIO and the rest of the file stays readable. A save on top of a
rotten or unfetched block waits on the device until that block can be fetched, because its hash cannot be known before.
The file can be edited, replaced or deleted meanwhile, and each save still becomes its own revision.

A save that the index itself lost, with its last unsynced changes, is quarantined unless the servers have it.
On a disk too full to record anything, the client still starts, and deleting a file that has been sent frees its room
at once. On xfs it takes no commands until there is room. While a block server does not answer, no rotten save is declared lost,
since that server may have its block.

**What the disk cannot record is neither shown nor sent,** so a restart shows nothing older than was shown before. The index keeps 2 MiB of room ahead of
itself, which lasts a full disk a few thousand changes. Once that is used up, or the disk fails, changes from other devices wait and `vouch status` says so.
While the index cannot be written, `mv`, `mkdir`, `chmod` and the like fail, since a restart would undo them. A full disk still takes deletions.
On a disk that fails, or copies on write, the names that changed in its last second give EIO until it works again or the client restarts.
A download that such a disk could not sync before a crash is kept on demand.

Past its first 4 MiB, and while 1 GiB is free, a file that is written in order is answered from 8 MiB in `/dev/shm` and stored within
milliseconds. If the client is killed, its next start stores what is left there, unless `/dev/shm` was emptied, as a container's restart does.
Those bytes carry a CRC-32C from the program's buffer. If they are damaged, or the draft has gone back to an earlier state, that start leaves them out.
While the client runs, such damage or a disk's error shows at the program's next write, fsync or close, and the file goes to quarantine.

A download replaces a file only once it is complete. A small change to a large file is written beside it and
made durable first, then copied in; recovery finishes a copy that was cut short.

Only these errors can count against a file: EIO, EBADMSG, EILSEQ, ENODATA and EUCLEAN, and those that say that something else has
taken its name. Even they may only mean that the disk is unplugged. One counts as a bad sector once it has come ten times while the
same disk wrote and read something else, or, if it is full, read something else.

Any other error, such as a lack of descriptors, memory or room, says nothing about a file however long it lasts. The client keeps trying,
serves reads from the servers if it can, and at a start exits with the error. A program whose write fails is told, and that save is torn or held unless it writes those bytes again.

Files that programs hold open keep at most half of the client's descriptors. Any more are opened anew for each call. Each process that has a file
open for writing takes one more.

| What cannot be read | Vouch |
|---|---|
| A file that the servers have | Fetches the block, and writes it over the bad one |
| An unsent save | Waits as long as the whole disk fails. A bad sector gets ten minutes before the save counts as lost, and ten more to be copied. Then it quarantines every page that it can read |
| The index, the journal of drafts, or a file in a rebuild, with a bad sector | Takes that page for rot |
| The index or the journal, on a disk that is failing as a whole | Exits with the error, and judges nothing. The service starts it again |
| Anything else | Says so in `vouch status`, and keeps trying |

| A bit flips in | Then |
|---|---|
| Bytes that are being read, hashed or copied for an edit | The step is done again |
| A download | It is fetched again |
| The only copy, on its way to the disk, or a draft's record | The save goes to quarantine as lost |
| The index's table | The page's CRC-32C locates it, and it is put back. Worse damage ends the client, whose next start reads the disk |
| A queued op | The index's copy takes its place. If that is bad too, a new file is held, a save is quarantined, and any other change is undone |
| A commit or a block that is being compressed, patched or sent | The gateway refuses it, and it is sent again |

| A file under `STATE/files` that | Is |
|---|---|
| Holds a current revision that no other file here does, under any name | Adopted |
| Holds an earlier revision of a file of that name | Replaced. Only the blocks that differ are fetched |
| Shares some blocks with the revision at its path | Repaired like any rot. A read of a bad block waits up to 30 s for step 2 to end, then fails with EIO |
| Is ignored by a `.vouchignore`, by its copy under `STATE/files`, or by one of the top one's last 8 revisions | Kept on this device, as is such a link or empty directory |
| Is none of these, even an unsent copy of another file | Quarantined |

If the journal of drafts is behind as well, step 2 hashes every stored file, and files on demand lose the parts that had been fetched.

Offline, a rename or a deletion from the last second before a crash may be undone, and a save too after a power cut, or a rollback to within that second.
A device that has lost the witness too, and all its files, is a new device: its files appear as they arrive.

After a sync of the disk has failed, the page cache may hold the only copy of a recent edit in place, so a scrub first writes those out again.
While the disk refuses that, it checks such a file in the cache.

A rotten file of up to 64 MiB is kept whole. Of a larger one, the damaged blocks are kept at their own offsets
in a sparse file. So is an unfinished edit of a file on demand, if the rest is over 64 MiB or cannot be fetched.
Such a fragment cannot replace its file: `restore --to` copies it elsewhere.

A save is checked as it is set aside, and rot in the file beneath an edit is repaired from the servers. If some bytes still fail, the reason says so, and
that item too needs `--to`. So does one whose directory has become a symbolic link, or whose name holds an ignored file or a colleague's later save. An item is listed only once it is whole.

| Under `STATE` | Holds | If it is lost |
|---|---|---|
| `store/ID` | Each file's bytes, as a plain file that never moves | Linked back from `files/` at the next start, or fetched. A single one is by a scrub |
| `files/FOLDER/PATH` | Hard links to those, by name | Linked again by a scrub, or when the file is opened |
| `files.current` | Nothing. It exists while the disk takes what is written | The next start checks every link |
| `waiting` | The changes that have not left at once, for a rebuild to report | Written again at the next start |
| `index/` | The index, and the page sums of large files | Rebuilt |
| `index.witness` | How far the index has got, and in which run of the client | Written again. Only the anchor can then expose a rollback |
| `index.reached.*` | Nothing. Its name is the witness while a full disk cannot write that | As for the witness |
| `seen` | What running programs knew at a clean stop | Nothing, unless [`/dev/shm` was emptied too](../docs/programs.md#stale-programs) |
| `pins/` | An empty file for each pin and unpin | A rebuild forgets them |
| `owner.toml` | Which cluster and device the files belong to | Written again at the next start. If `identity.pem` is lost too, `enrol` refuses the state |
| `undone.txt` | The changes that a rebuild undid | `vouch status` stops mentioning them |
| `quarantine.spare` | Nothing. It keeps [room](../docs/room.md#a-devices-own-disk) for one description | Made again at the next start |
| `drafts/` | The journal of what is in flight, and the changed pages of edits | A whole save that the index names is found by its hash, as is an edit that had been copied in. An unsent edit in place that a later save or deletion has replaced is reported as lost. Other unsent work is quarantined as far as it is left, without its name if the index is lost too |
| `store/anchor` | A symbolic link that says how far the index and the journal have got | The store counts as lost, and is compared with the index |
| `store.lacking` | Nothing. It exists until a lost store has been fetched again, and a start that finds it scrubs | After a crash, a read or a scrub finds what is still lacking |
| `probe`, `orphans`, `orphans.edited` | A byte that tests the disk. Notes that the index and the journal were both damaged, or both behind | Made again when needed |

- **An application that saves bad bytes.** One that [ends half a file as if on purpose](../docs/programs.md#limits), closes
  a held file before it opens what it makes of it, or has bad memory looks like any other. `vouch log` and `vouch restore` are the remedy.
- **Bad memory on the device,** in the program's buffer before its checksum is taken, in what a read returns after it was checked, or in the kernel's cache of the mount.
  Nor is anything else in the client's memory covered: its code, or a file's name, size and attributes in the moments that they are out of the index.
- **Damage before a file came in.** What is copied into the mount is taken as it is.
- **Damage that keeps a page's CRC.** One, two or three flipped bits never do, and other damage does once in 2³² times.
  In a draft it would be uploaded. In a saved file it would be read, until a scrub checks the block's hash.
- **A real edit beneath the mount.** It looks like rot, so it goes to quarantine, where it can be restored.
- **Unsent work that a backup overwrites.** `drafts/` holds the only copy of an edit in place for its first second, while it is held, and while it waits for a
  block, and of the blocks that a later edit has changed. If it is replaced or deleted along with the index, those are lost. `vouch status` names them, from notes of their paths in a private directory in `/var/tmp`. Every save whose bytes are still in `store/` is sent or quarantined,
  unless it was never synced and the client was killed within a second, or it cut a downloaded file to whole blocks or to the size of some small revision and was then replaced.
- **A disk that lies about fsync.** The damage is found, but a save that was not yet uploaded can be lost.
