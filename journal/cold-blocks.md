# Cold blocks

**Problem.** With [a vault](vault.md) the servers still keep three copies of everything: 8.6 PB of disk for 2 PB.

**Chosen:** an object in the vault may be *cold*, which means that the servers may lack its blocks. `meta/catalog/cold.go` has the rule.
It is off until an administrator declares that the vault outlasts a site.

## Where the first design changed

It had a watermark over a shard's objects, and a wider question for the collector. These were found by writing out each way in which a block can stop being cold. The simulation came next, and found no more.

| First design | Hole | Now |
|---|---|---|
| A watermark | A rewritten object is above it, and so is warm, with no copy on the servers. `vault off` would then lose its blocks | A flag on each object. A block takes it along to its next object |
| `--local-for forever` lowers the watermark, and recalls | A delete from before may come after the recall | The keeper stores each block with the present epoch, and only then clears the flag. A count of the policy's changes refuses a late command |
| An object's table is read back | One flipped byte in its first week would cost the last good copy | It is read whole. At S3's list price, from outside, that adds about $28,000 a month to an estimated $61,500. It costs nothing where reading is free |
| Strays are deleted after a week | A shard that goes back by more than `local_for` has forgotten the objects that now hold its only copies, and takes them for strays | A stray is searched for wanted blocks before it goes, and again whenever damage is found |
| A restored cluster refills through the census | `vault off` before that had ended lost the rest. This was on the main line, unreleased | A restore makes every object cold. The blocks then come back an object at a time, and not by a request each |
| A recall stores a copy, and repair makes three | A backup, or one new device, would fill the disks | Only a gateway's read leaves a copy. It has no stamp, so repair leaves it alone, and it takes nothing from the reserve |
| A server with no key cannot tell | Its answer read as "no copy" | For a cold block it is an outage |
| The keeper hands each object's blocks to the collector | A second path is needed for recalled copies anyway | Only that path: each server goes round its own index |
| An object must be in a published point | Points are whole by themselves, and strays cover rollbacks | Dropped |

## The simulation

There are two worlds, since one with both real stores and rival keepers would be too slow.

| Test | Real | Adds |
|---|---|---|
| `TestTheVaultKeepsEveryRetainedBlockAndNoPurgedOne` | Keepers, shard, objects, points | One stamped copy of each block, late deletes, changes of policy and tries at `vault off`, beside its rollbacks, damage and restores |
| `TestBlocksLeaveTheServersOnlyWhileTheyAreCold` | Stores, repair, collection, shard, one keeper | Power cuts, a lost disk and new maps. It ends with no copy of anything, and then three of everything |

Both save patched blocks too. [The vault's entry](vault.md#the-simulation) has the seeds, and the defences that are removed.

After a rollback the checker excuses a block that had died since, and one whose object was about to be deleted. It does not ask that the servers have the warm blocks, which the census brings back.

## Giving up the vault

A shard that has gone back takes for warm what the servers have dropped since. `vault off` believed it, and lost those blocks. So it did after every block server had lost its disk, with nothing cold.

| Option | Verdict |
|---|---|
| A recovery makes every object cold, as a restore does | Not built. A rollback of every server needs no recovery, a block that was still queued has no object, and all 2 PB would be read back |
| A note in the vault says that blocks were once cold | Not built. It says nothing of lost disks, and cannot be read while the vault is away |
| **Ask the block servers** | Chosen. `collect.Unheld` wants two copies of each retained block, in two zones, by the servers' indexes |

It stamps the copies, since a delete whose floor was raised before the point of the rollback is still obeyed. It does not resume, since a rollback could come between two runs.
The price is a probe for each block, where there was none. `vault init` refuses an empty place, so beginning anew makes the same check.

## Disk for 2 PB, projected

| | TB |
|---|---|
| New blocks: 18.5 a day, for 7 days and a 7-hour round of the index, in three copies | 405 |
| Cold blocks that are read: a guessed 150 a month, one copy for 7 days | 35 |
| With the same 43% for dead bytes and free room as in the 8.6 PB | **630** |

Nothing near that size has been run. The 18.5 TB is the design's estimate, and the result is nearly proportional to it.

## Limits

- A commit lists at most 65,536 blocks as inherited. Past that, 256 GiB, they need stamps, and so are recalled.
- A read of a cold block asks three servers. A commit that inherits some asks every server, once for each 4,096.
- There is no reading ahead within an object: each small file is one request.
- A cluster whose vault has been taken over gets its blocks back through the census, and then needs `vault off --abandon`. Within a week it can instead [take the vault back](../docs/vault.md#restoring-a-destroyed-cluster).
