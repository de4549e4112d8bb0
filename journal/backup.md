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

## Finer cases

[The manual](../docs/backup.md) gives the rules. These are the cases that they came to at `5bf5791d`.

| Event | What happens |
|---|---|
| It is interrupted, or the servers do not answer for 30 s | No backup is added. The next run uses what was copied |
| The disk fills | The same, and it stops with room to spare for `drop`. With no backup named, `drop` frees only what failed runs left. If another program takes that room too, every command but `list` exits 1 until a few MiB are free |
| Another command is using the directory | It exits 1 at once. `list` always works |
| The cluster has no good copy of a block | The backup is added without it, and the command exits 1 |
| `verify` finds damage | It exits 1, and names each block's folder and file. The next backup rereads all that it needs of that shard, and copies again what is bad, if the cluster still retains them, which mends the earlier backups too |

A device finds out what the servers lost when it next connects, and sends nothing until then. First it hands back the removals, freezes and revocations
of the last 90 days that it has heard of. In a folder or group of over 500 devices, only some hear. They are signed, and come with the decisions that lifted them. The last decision wins, but gives no more than the backup did.

A device that has missed a rotation has only the replaced authority's signature, which [may be forged](../docs/administrators.md#rotating-the-authority). Its list lifts nothing, touches only devices
that share a folder with it, and makes a revocation, disabling or deletion a removal from those folders and from the groups that have them. It shortens no grant, and revokes no farm's token or node. It counts for 90 days after the restore, if that authority was still in use at the backup.
The audit log names the device. Check those entries, and repeat the true ones.

What is sent again [collides](../docs/syncing.md#when-changes-collide) with work done since the restore as offline work does: an edit becomes a conflict copy, and a deletion
of an edited or moved file is dropped, as is one beneath a moved directory. Only the author sends it, so there is one copy. A move made since the restore stands.
A move that is sent again undoes the deletions since the restore that its author had not received. A lost deletion outlasts all that it had the first time, whoever connects first.
[Locks](../docs/locks.md), quotas and [the brake](../docs/brake.md) judge it as they did the first time, so a mass deletion of others' files has to be approved again.
A stop in the backup that the device has since got past is ended, along with any order to discard.

| Files | 100,000 | 1,000,000 |
|---|---|---|
| First backup | 14 s, 127 MiB added, 74 MiB of memory | 90 s, 1.2 GiB added, 93 MiB of memory |
| Again, unchanged | 0.5 s, nothing added | 0.2 s, nothing added |
| After 100 new files | 1.4 s, 7.5 MiB added | 3.7 s, 17 MiB added |
| Pack files by then | 4 | 10 |
| `verify` | 6 s, 68 MiB of memory | 30 s, 137 MiB of memory |
| `drop` | 0.7 s, 68 MiB of memory | 1.9 s, 146 MiB of memory |
| `restore load` | 15 s, 96 MiB of memory | 72 s, 166 MiB of memory |

Nothing larger has been run. Memory is bounded by the caches of four open indexes, 128 MiB each, and about 100 bytes for each of their packs of 256 MiB.
