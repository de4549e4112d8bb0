# One folder cannot stall the rest

**Problem.** A scratch folder filled the block servers, and every folder's saves stopped. Nothing said which folder it was, and nothing could free
the room, since deleting keeps blocks for 90 days.

**The story, replayed.** The demo with four 512 MiB disks in memory. One device writes 30 files of 32 MiB to `scratch`, and then 200 of 20 KiB to `shared`. One run each.

| | Scratch files saved | Small files that arrived | Free on each disk, MiB | After `folder empty` |
|---|---|---|---|---|
| The release | 20 | 0 of 200 | 32, 32, 32, 32 | No such command |
| With the reserve, and no quota | 18 | 200 of 200 | 77, 77, 70, 49 | 509 or 510, in 1.0 s |

## Counting

A commit already reads each new block's count, so the stored total moves where that passes zero, in the folder's state that every commit writes anyway.
`TestUsageAndQuotasReadNoKeyThatACommitDidNot` compares the keys read with those of format 3. The one addition is under a quota with uploads pending:
a new block then looks for its upload's key, which was written moments before.

| Option | Verdict |
|---|---|
| Split the distinct blocks into current and history | Needs a second count on each block, and a read of every block that a save *removes*. We show the files' plain sizes and the distinct total instead |
| Take a block's length from the revision that drops it | Nothing checks an inherited block's length, so one wrong size would skew the total for good. The length is stored beside the count: 1 to 4 bytes |
| Add up a folder when asked | A quota needs it at each commit |

The stored length also made the upgrade simple: a block without one has not been counted. The leader walks each old log backwards, a budget at a time, beside commits.
**Wrong at first:** we meant to let expiry run meanwhile. But an edit carries its file's other blocks forward without touching their keys, so if the old revision
expired before the walk reached it, they would never be counted. Expiry now finishes the count first. Random histories check the figures against a sum over the log,
through an upgrade, expiry and drops, and the specimens of every release against their known contents.

## Blocks that no commit names

A quota on commits alone lets an endless file fill the disks, since its blocks go up while it is written.

| Option | Verdict |
|---|---|
| Each block server counts each folder's bytes | Catches everything, but a server knows only its share, which varies with placement and with who is down. It needs wide slack, and a new index format |
| Gateways count | They keep nothing, and the bound grows with their number |
| The leader counts in memory | No log entries, but each election grants another quota |
| **The shard admits uploads** | Chosen. Exact and replicated. It costs a log entry for each file, or for each block of one still being written, and only under a quota |

Admission is when the device asks which blocks are missing, and all or none: otherwise two files that each fit take half the room each, and neither finishes.
Refusing before the probe matters too, since a probe renews stamps, and would keep a refused upload's blocks from collection for ever.

Blocks that ride with a commit are not asked about, which would double a small save's rounds. A commit that stored blocks and was not taken makes its folder ask first for a
minute. A client that only ever sends refused ops stores one commit a minute for each gateway beyond its quota, which collection takes.

256 MiB, from `cp` until acknowledged, alternately, at a load of 99 on 32 cores: 1.1, 0.8 and 2.2 s with no quota, and 0.9, 1.6 and 1.2 s with one. That shows only that the cost is under the noise.

## Who stops first

| Option | Verdict |
|---|---|
| The largest folder | In a studio that is the film, and not the scratch folder |
| The fastest growing, decided centrally | A loop of seconds against gigabytes a second, and one more thing to fail when the disks are full |
| A default quota | No number suits every studio, and quotas can add up to more than the disks |
| **Each server gives a folder a quarter of what is left** | Chosen. No coordination and nothing stored, and it covers uncommitted blocks and older gateways and clients |

It is the rule by which switches share a packet buffer among queues. Writes under way count as taken, or a burst crosses a small reserve before the disk shows it.
The same was true of the room kept for rewriting packs, which concurrent writes could all pass at once.

**A leak, found on paper.** With one large disk among small ones, each retry stores its blocks on the large one, fails for want of a second copy, and repair then copies
them into the others' reserves. Rationing repair would leave acknowledged blocks short of copies. So a gateway that has been refused asks the servers' status before it stores for that folder again.
With one disk of 4 GiB beside three of 512 MiB, twelve retries took no more of any.
Repair still fills a server that stopped early: the 49 MiB above. The two that stop last keep theirs, and two are enough for a save.

## Freeing

Dropping history is expiry with another test of what is due. One thing differs. After 90 days nobody sends an op again, but a second after its commit somebody may, and without
its memo it would become a conflict copy. So the memos stay for the usual time, marked as dropped.

Emptying commits ordinary deletions, and keeps the folder. Removing the folder itself would leave its files on every device, and a new folder of that name would meet them.
20,204 files and directories took 12 s to delete, drop and collect, at the load above.

`gc` alone would have freed nothing: it spares blocks under an hour old, and tells only a block's homes, while full disks leave many copies elsewhere. The command collects that one folder, with
no grace and on every server. On a disk with no free byte the index cannot be flushed, which a pack's removal waits for. Packs that are wholly garbage now go first, at the risk of a rebuild after a crash.
Punching holes in mixed packs was rejected, because a rebuilt index would take the holes for good blocks until they were read.

## On the device

A folder's changes leave in order, so a deletion behind a save that does not fit would wait for the room that it is meant to make. We first let deletions overtake,
and took that out again. A job that converts `a.tif` to `a.png` and deletes the original then showed everyone the deletion and never the result, which breaks promise 7. It also bought little:
a deletion frees nothing until an administrator drops the history, and that person can as well raise the quota, or delete from another device. Uploads normally race, and a later save's could take the room that the first one needs, so after a refusal they go oldest first.
The first race is still there, and can hold a save that would fit until the others' uploads are forgotten.

Deleting a file whose save waits does not cancel that save, which was promised to be uploaded. `vouch discard` does, and keeps the bytes.
