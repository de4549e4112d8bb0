# Purging one file

**Problem.** A secret that had left could be taken back only by dropping its whole folder's history. Even then its bytes stayed in any pack that was under 2% garbage, and in devices' quarantines.

## In the shard

| Option | Result |
|---|---|
| Remove the file's entries from the log | Cursors, catch-up and expiry all rely on a log with no gaps. Every device behind the gap would need a snapshot |
| Expire the log up to the deletion | That is `drop-history`: every other file loses its past |
| Turn each revision into a deletion, in place | Positions, ids and times stay, so cursors hold, and an old device sees only deletions. **Chosen** |

Revisions are blanked oldest first by the function that expiry uses, so the counts of blocks stay exact, 512 steps to a command. Each loses its key in the file's chain, which is how a step resumes.
Hiding them from every reading of history was wrong at first: a restore asks what is at a position, and would have found nothing there. Those callers now ask for them.

The record of a purge is kept for good, by the file's id, and even by a shard that never had the file. That one record refuses an offline device's edit, tells a device that takes a snapshot, and stops the author
from sending the file again after a restore of a backup from before it existed. A list of hashes would also stop copies, but would let members test guesses at a short secret.

## On the servers' disks

Metadata holds only hashes and gateways only memory, so packs are the one place. A plain `gc` left the bytes twice over: for its hour of grace, and for the 2% floor.

| Option | Result |
|---|---|
| Rewrite the packs that the index names for those blocks | It misses dead copies: expired revisions, a stand-in's, and those that routine collection took first |
| Rewrite every pack with a dead byte | Nearly a whole disk for one file |
| Read the headers of such packs, and rewrite those with a deleted block of that folder | **Chosen.** It needs no list, only two counters for the folder |

The folder stays due until one collection has reached every server. Erasing a 20 MiB file from a demo with 21,792 copies made `gc` take 5.6 s, once, on a busy machine.

## On devices

An unsent edit of the file goes with it. Keeping that in quarantine would honour "real work is never thrown away", but it nearly always has the same secret, and the order says that quarantines lose it too. `status` says so.
A device that still has the file drops all under its paths. One that does not drops only what is older than the purge, since each snapshot repeats every purge, and a later file may have the name.

Paths and times alone left four copies:

| Left | Fix |
|---|---|
| One set aside before its directory was renamed | An item now has its file's id |
| One that a restore set aside before the order was repeated | The same. A shard that lacks the file also logs the purge, or connected devices would never hear. Giving the order a new time would drop a later file's work |
| A database's hot journal, which has a path of its own | It goes too, if its first bytes show that it is one |
| The plain copy on a device that lost its index | The order has the size and time of the last 256 revisions. The path alone would drop a device's own unsent file, and even a short hash would let members test guesses |

**Tests.** `TestAPurgedFileLeavesEveryDisk` searches every disk for the bytes, with a server and a device away during the purge. `TestPurgesKeepEveryCountExact`, `TestAnAbsentDeviceKeepsNothingOfAPurgedFile`,
`TestAPurgeOutlastsARestoreThoughTheFilesAuthorNeverHeardOfIt`.
