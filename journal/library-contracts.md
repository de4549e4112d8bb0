# Reading our code against what its libraries promise

**Problem.** Our fault tests run on models of the disk and the kernel that we wrote ourselves, so they share
our misreadings. We read the callers against etcd raft 3.7.0, Pebble 2.1.7 and go-fuse 2.12.1. At first the
kernel's behaviour came from what we knew of it and from its mailing list. Each suspicion was then tried on Linux 7.3.

## Faults found

All were in code whose own tests passed. None was in Raft or Pebble, where we had expected them.

| Contract | What went wrong | Fix | Shown by |
|---|---|---|---|
| On a `FOPEN_DIRECT_IO` handle the kernel sends no FSYNC for `O_SYNC` or `O_DSYNC`. It only sets a flag in the WRITE | A synchronous write, closed, was gone after a power cut, on ext4 and xfs. A speed-up had made write-only handles direct | Sync when the flag is set | `TestAPowerCutKeepsSynchronousWrites` |
| RELEASE is a background request. Past `max_background` the kernel holds it back, while OPEN goes straight in | After thousands of quick closes, a reopen overtook the close of a finished save. The two merged, and killing the second writer lost the first save, 8 times in 8 | After 256 RELEASEs without an empty queue, calls that must not overtake one wait until it empties | `TestAReopenDoesNotOvertakeACloseAmongThousands` |
| A rename moves the kernel's cached entry, and a notice to drop that entry waits for the rename's lock | A rename that raced a remote revision left the old size and time under the new name, for up to an hour. A first try to show it failed; keeping the directory's lock busy showed it every time | A notice that is on its way follows the name | `TestARenameThatRacesARevisionLeavesNothingStale` |
| `syncfs` reports a dropped page once for each descriptor, whoever wrote the page | Three callers shared one descriptor, and each rewrote only its own pages after a failure. Another's save was then called durable | The store counts failures, and every caller heeds the count | `TestSavesSurviveAFailedSyncThatWasNotTheirOwn`, `TestAnAppliedEditSurvivesAFailedSyncThatWasNotItsOwn` |
| A rename makes no bytes durable | A draft moved to quarantine was empty after a power cut | Sync it first | `TestADraftThatWasSetAsideSurvivesAPowerCut` |
| On ext4 without a journal, `syncfs` writes an inode block after its last cache flush | A drive with a volatile cache could lose a file's size and extents | An fsync after it | A block trace on a loop image ended in flush, write; it now ends in a flush. No test: a loop device has no cache to lose |
| The kernel drops cached pages after a direct write only since commit b359af8275a9, posted in October 2025 | We took protocol 7.45 as proof of it. That is, as far as we know, older, so a racing reader could have kept old bytes | Require 7.46 | Not reproduced: no such kernel was at hand |
| FUSE does not clamp times to what the file system can store | A modification time in 1601 came back as 2185 | Clamp to 1677 and 2262 | `TestTimesOutOfRangeDoNotWrapAround` |

Raising `max_background` to its limit of 65,535 would have been a shorter fix for RELEASE, but the kernel
lowers it for a user other than root.

## With the kernel's source

Debian packages it, which we had overlooked. Reading `fs/fuse` of 6.12 found in ten minutes what two rounds of fault
tests had not. The useful questions were "who else holds a reference to this handle?" and "when does this notice
return without doing anything?".

| Contract | What went wrong | Fix | Shown by |
|---|---|---|---|
| Read-ahead holds its handle, so RELEASE waits for its answers | A program that wrote, read and closed had its save merged with the next, and `wait` missed it, 3 times in 3 | See [mount.md](mount.md) | `TestNothingOvertakesACloseThatWaitsForReadAhead` |
| A node's notice does nothing until the kernel has taken in its first lookup | A colleague's `chmod` or `touch` stayed unseen for an hour, in 3 runs of 5 with slow readers | If the kernel does not know the node, wait for its directory's lock and repeat the notice | `TestALookupThatRacesAChangeLeavesNothingStale`, 10 of 10 after |
| A name's notice marks the listing stale only if that name is cached | Merging queued notices could put a directory's before the name's, and so before a listing in progress was cached | Names go first | Reading alone |
| Linux 6.19 to 7.1 ignore a notice about an absent name (reverted by c12bbaf7c2d1), and do not wait for a lookup in progress | After `test -e`, a file that a colleague then made stayed absent | On those, absences are not cached, and names for 1 s | Debian's 7.0.13 under emulation: the release still said "no such file" 11 s after `wait`, and the fix read it |

We had tried the last race on a toy file system and found it safe. That was true of one kernel. Caching every name for
under 10 s everywhere would make promise 4 independent of notices, but would cost a round trip for each file in each
`git status`. Probing the kernel at mount time would spare the late 7.1 releases, which have the revert; it needs a system
call on our own mount, and a version check does not.

## Checked, and sound

| Library | Duty | How it is met |
|---|---|---|
| raft | With asynchronous writes, storage messages run in order, and their responses go only afterwards | One writer. A Ready with nothing to store waits behind the newest write |
| raft | Entries at or after an overwritten index are discarded | `Write.Drop`, in the same batch |
| raft | Every committed membership change is applied to the node, and the commit index behind it is not forgotten | `Applied`; the index is stored while a change is pending, and the gate restores it |
| raft | Each snapshot sent is reported | `SnapshotSent`, unless the term has ended |
| raft | Every node ticks; an id is never used twice | Both broken on purpose. Followers call `ForgetLeader` and `Campaign` on our timer, and the gate starts a new term |
| raft | A read index counts only after the leader has committed in its term, and once it is applied | `Leading`, then `barriers.confirmed` |
| Pebble | An unsynced batch is durable with the next synced one | Applies can be redone from the log, whose truncation comes later in the same WAL |
| Pebble | An excise ignores open snapshots | The `replacing` lock. An export holds an iterator, which pins its tables |
| Pebble | A failed WAL or manifest write is fatal | The metadata store's fuse hides it. A block server ends on a failed manifest write, which costs time only |
| Pebble | An excise cancels compactions | We feared that this would reach `BackgroundError` and set a good store aside. Pebble filters it out |
| Pebble | Without a WAL only a flush is durable, and rot in the manifest passes for a torn write | A pack is removed only after a flush. Rot at 100 places in the block index's manifest lost nothing; `TestRottenManifestLosesNothing` keeps eight |
| go-fuse | Request buffers are used again; FORGET has no reply | Attribute values and delayed writes are copied |
| FUSE | ENOSYS turns a call off for good | Errors of the disk beneath become EIO, except those for space and descriptors |
| FUSE | Seeking for holes does not write out mapped pages first | A file that is open for writing is all data |
| FUSE | A half-filled listing cache is later extended | A directory's notice drops its pages, and a missing page resets the cache |
| FUSE | A notice waits for locks that applications hold | Notices are sent by a goroutine that holds nothing |
| fsync | After a failure, a second call proves nothing | The index and the journal are written anew, a pack is sealed, a draft's pages are written again |
| fsync | A new name needs its directory synced | Packs, bodies, the index, quarantine and settings all do |

These were also tried through a real mount, and were right: shared mappings of a direct handle, writes to a
mapping after its close, a reader racing 3,000 direct writes, three appenders, `O_DIRECT`, unlinking during a
listing, and a reader's cache after a torn save.

## Left as they are

- `syncfs` on the mount (`sync -f`) never reaches a plain FUSE server, so it promises nothing. Saves reach the
  disk within about a second anyway, and fsync works.
- ext4 without a journal needs `e2fsck` after a power cut. Power cuts were tested only with a journal.

## Block servers under overload

Two block tests timed out under the race detector on a busy machine, with servers calling each other
unreachable. We suspected that repair feeds on itself. But the package ran 18 clusters at once on six
threads. Squeezed onto two cores, all 18 still came to rest in 72 s, using 136 s of processor against 67 s
for two at a time (one run each, on a busy machine). Eleven of them on one core came to rest in 152 s.
No timed-out connection was logged in either run, so they show that repair does not wedge when starved, not
how it behaves while links flap. The tests now run three clusters at most. One also failed in the squeeze by
counting copies before a stand-in had handed over, and now waits for rest first.

The reading did find that a server called itself ready if a peer's first answer took over two seconds. Now
only a peer whose call has failed is left out.
