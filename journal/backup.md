# Backup, restore, and sending work again

**Problem.** There was no way back from losing a cluster. At the real size a backup holds 2 billion blocks and about a terabyte of
metadata, takes days the first time, and runs beside collection. And a backup is always behind: the devices hold the rest.

## Where the blocks go

| Option | Why not |
|---|---|
| A file for each block | 2 billion files, half of them under 8 KB |
| Packs with an index in memory | Memory grows with the blocks |
| Packs of our own, with a sorted index for each backup | A second pack format, with its own torn tails, rot, rewriting and full disk |
| **The block server's store, one for each group** | Chosen. It needs a writable directory even to verify, and one command at a time |

It already had all of that, tested to 100 million entries. It also gave mending for nothing: a read that fails marks the copy bad, so the next
backup finds it missing. One store for each group keeps a directory to a sixteenth of the packs, and only four indexes open.

## The metadata

Keys are copied without being understood, since features keep adding tables. Shipping the Raft log would cost only what changed, but the log is trimmed
at 256 MiB and would tie a backup to replaying old commands. So the leader cuts a frozen state into pages whose ends depend on the keys, and offers their hashes.
If the same process is still at the same log position, it reads nothing. Otherwise it reads the whole shard: that is the cost that does not follow the change.

Ids and hashes are random keys, so one new file dirties several pages. 100 new files among a million added 17 MiB,
and 7.5 MiB among 100,000. The worst case is the whole of each folder that changed.

The blocks to copy are the difference between two states' tables of blocks, found by merging the pages that differ. That is sound only if the earlier
state's blocks are all there, so a note in the store's index names the last state known to be whole. Damage clears it, and so does a rebuilt index.
We first meant "a page is stored only after its blocks" as the invariant. A rebuilt index brings deleted pages back, and would have broken it.

## Beside collection

| Option | Why not |
|---|---|
| A lease in the shard that holds expiry back | A new command, a clock, and a dead backup pins a full cluster's garbage |
| Copy blocks first, then the metadata | What is saved between the two is missing |
| **Export again if a block has gone** | Chosen. The second round needs only what was saved during the first, which is 90 days from expiry |

`TestBackups/are_whole_though_collection_takes_their_blocks` drops history and collects between the export and the first read. With the line
`case gaps.collected.Load() > 0` removed from `take.go`, the backup is added and `verify` names the missing block.

## Restoring

Loading keys through Raft would have let expiry and collection act on half a state. Each founder instead takes its states before it joins Raft, at a position
one past the first. At the first position itself, a founder that later lost its disk would have replayed the log onto an empty state.

The restore has a number, the greater of the time and the lost map's version plus a million. The rest follows from it:

| Hazard | Answer |
|---|---|
| A device's list of gateways is newer than the backup's | The number is the map's version, so new gateways joined later than any list |
| A collector of the old cluster still has a delete on its way, or a surviving disk has high stamps | Every epoch starts at the number times 2²⁴ |
| An old metadata disk wins an election | The number is part of the store's cluster id |
| A new folder gets the id of one that the backup missed, whose members then send their work into it | New ids start a random distance on |
| An administrator or a server was removed after the backup | Everyone gets a new key |
| A device was revoked after the backup | Nothing that survives knows. No gateway exists until the administrator has answered that question |

Cancelling every device would be safe without asking, and means enrolling 120,000 again. A log of revocations in the administrator's directory would
miss the console's and every colleague's, while looking complete.

## Sending work again

Any member could send a lost revision under its own id, and the servers would keep the first. That also brings back work whose author is gone. But
it credits the wrong device, which the brake and locks go by, and 500 members would upload one file. And the same id at the same position tells another device that
the whole log before it is the same. So only the author sends, under an id derived from the old one.

A settled entry does not know who wrote it, and a deleted one is forgotten. So the index has 74 bytes for each file that the device changed in 90 days:
its last revision, and sums of the content, place and attributes that it set. Whichever of those the file still has is its to send. A colleague's revision costs nothing.

The ops go on top of the last revision that both histories share, so the servers need no new rule. Which is that? The device cannot keep every id. A position
alone fails, since new work reuses positions. A revision with an earlier position *and* an earlier server time is taken as shared. It takes a majority of
clocks set back by the length of the outage to mistake one, and history keeps what is then replaced.

The brake is not told that an op is being sent again. Servers cannot check that claim, and the disaster may be the very thing that the brake exists for.
A device's own files never count, and a checkout's mark is kept.

### What the tests found

| Found by | Fault |
|---|---|
| The rehearsal | Conflict copies with no race. Queues were held from the welcome on, but the commit that was out when the cluster died waits in the link, and left first. A commit now names the restore that it allows for |
| A crash in the snapshot | The table's letter was that of a retired one, which every start empties |
| Reading `Wait` | It returned before the work was acknowledged again |
| Three random authors with four names, 600 seeds | No content was lost, but 146 trees differed, mostly because the author who needed a name came before the one who had freed it. The first now frees it too: 73 differ, 48 by a conflict name |

One random author, with more work during the outage, ended with the same tree in 1,000 of 1,000 seeds.

Devices have since come to [keep their ops](sending-ops-again.md), and a restore to [repeat administrators' decisions](decisions.md).

## Limits

- A member that connects before the author keeps a copy in quarantine which turns out to be needless. Waiting for the author instead would leave it showing a file that the servers lack, perhaps for ever.
