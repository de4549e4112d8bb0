# The vault

**Problem.** A backup goes through one machine. Measured at 215 to 650 MB/s, 2 PB would take 36 to 108 days to copy and about 160 to restore, unencrypted.
So at full size there was no backup.

**Chosen:** one encrypted copy in an S3-compatible store. The shard's row for each block holds its location, so loading the metadata restores the index,
and the counts of references say when an object is dead. Reed-Solomon across our own servers would halve the disk and still leave nothing after losing them all.
[Cold blocks](cold-blocks.md) has the dropping of local copies.

## Where the first design changed

The design had been argued and not simulated. Writing it down as a state machine, and then running it, changed these.

| First design | Hole | Now |
|---|---|---|
| A term is a number | A shard that goes back gives the same numbers again, and so the same names, keys and nonces | A term has a random salt, which is in each name |
| The shard refuses an old term | A late copy of a command of the *current* term can locate a block, saved again since, in an object that has been deleted | Commands are numbered within a term |
| A keeper stops if the shard has gone back | **Found by the simulation,** in 1 seed of 1,000. After a rollback within its term, a keeper passed queue positions that now held other blocks, which were then never uploaded | Each command carries the history marks of the pages that it rests on |
| A restore writes its owner, then lists horizons | **Found by the simulation,** in 1 of about 400. An empty mount point lists no horizon, so a restore took a point whose objects were gone | It first writes a harmless horizon, and refuses an empty listing |
| A bad object's blocks are found from its table | The table may be what is damaged | A walk over the shard's rows, which the first upload uses too |
| A purge reads the tables of all partly dead objects | Millions of requests | An object's row lists the folders of its dead records, and the audit reads those rows anyway |
| An audit adopts a stray from its table | A late delete could take what was adopted | A stray is retired, and waits a week like any object |
| A lost block stays in the queue | It blocks all behind it | It goes to the back, and keeps counting as lag |
| A file's blocks share objects of 32 MiB | The first upload must walk logs to keep files together, and edits leave large objects half dead | A block of 1 MiB or more stands alone. That is about 4.4 million more requests a day at full size, or $660 a month at S3's list price |
| A snapshot is one export, and changes carry values | No point could be made during the minutes of a 23 GB export | See below |
| A restore picks each shard's point that the control group's covers | Rival keepers leave points that were never acknowledged, and positions fall in a recovery | The first shard's keeper joins acknowledged points into one restore point |
| Objects are deleted by their position in the retired queue | Positions repeat after a rollback | By the shard's own clock, which only goes forward |
| Replaying the last uploads follows the load | An audit could take them for strays first | A restored shard begins no term until it has adopted them |
| Key, credentials and address are kept apart | A copy of a demo would write to the original's vault, and there were two files to copy | One file on each block server |

Rows that do not say otherwise were found by reasoning, before the simulation ran.

## Metadata: keys, not values

Replicas remember only which keys each command wrote, and values are read when a page is asked for. A base is then ordinary range reads at different instants,
made exact by the changes since it began. So nothing holds a snapshot open, a base is copied between points and beside them, and a command of gigabytes is paged like any other.
The leader pays a lookup for each changed key. Keeping values would save that, and was not built.

## The simulation

`TestTheVaultKeepsEveryRetainedBlockAndNoPurgedOne` runs the real keeper, shard, objects and points under collection's scheduler. It has up to three rival keepers, late and repeated
requests, purges, dropped history, recalls, lost blocks, an empty mount point and forgetful leaders. A quarter of the seeds each add rollbacks, damaged objects, or restores
while the old clusters run on. A delete counts as done once it is sent. Points are compared with their groups key for key. 3,000 seeds pass.
It has one shard, and its block servers are a map.

`TestRemovingADefenceOfTheVaultBreaksAPromise` takes defences out of the source. It has twelve, and each is noticed within 80 seeds. Seven more need over a hundred, so
package `keeper` stages their races directly, and each of those tests fails without its defence.
With `-rare` the simulation is given 3,000 seeds for each. Two of the seven have been tried so since cold blocks came: a command that counts twice took 2,500 seeds, and a restore that skips the horizon 200.

## What S3 is relied on for

| Behaviour | Read in | Tested on SeaweedFS |
|---|---|---|
| A PUT is whole or absent, and a wrong `Content-MD5` is refused | AWS's SDK references for `PutObject` | The MD5, and `vault init` tries it on every store |
| A listing has every finished write | Only second-hand accounts of AWS's user guide | Yes, and `vault init` tries it |
| Pages of up to 1,000 names. Their order was not in the excerpts that were read | The references for `ListObjectsV2` | Order and paging |
| A range that starts past the end is 416 | AWS's SDK reference. Alibaba's says that its store sends the whole object instead, even when only the end is past | Both are handled |
| An absent key is 404 only with the right to list, and otherwise 403 | AWS re:Post | 403 is an outage |
| With versioning, a delete leaves a marker and reads as 404 | AWS's user guide | No |

## Figures

`go test ./test/vault -run TestMeasureAKeeper -v -measure 1`: all servers and the store on one disk of a 32-core AMD EPYC virtual machine, with random bytes.
Median of three runs, and the worst. Another cluster was saving on the same machine.

| One keeper | A directory | SeaweedFS |
|---|---|---|
| Blocks of 4 MiB, MB/s | 1,160; 990 | 690; 490 |
| Blocks of 8 KiB, a second | 8,000; 5,500 | 12,200; 5,500 |

It stores 1.0075 bytes for each byte of the small blocks.

The rest are one run each on such a machine, with `-run TestMeasureNAME -measure 1`.

| `KeepersScaling`, with one core for each block server and all data in memory | 3 servers | 12 | Ratio, against a goal of 3.2 |
|---|---|---|---|
| Blocks of 4 MiB, MB/s | 389 | 1,024 | 2.6 |
| Blocks of 8 KiB, a second | 27,700 | 89,500 | 3.2 |

The miss is not explained. The keepers share nothing but the machine, so the guess is its memory. A shard has one keeper, so servers beyond the number of shards add nothing.

| Name | Result |
|---|---|
| `ARestore`, with `-measure 1000000`, all in one shard | From a directory, a device read an evicted file 24 s after the load began. Another such test ran beside it, and both were cut off before the lost saves were counted. The files had come faster than one keeper uploads them: their point took another 103 s, and 123 s on SeaweedFS |
| The same on SeaweedFS with `-rate 100`, in memory on a busy machine | A device read the file at 22 s, and every block was back at 56 s. The oldest save that was lost was 8 s old, though one block server had died 45 s before the rest. The million files' point took 89 s |
| `AThousandDamagedObjects`, on both stores | While the servers had their blocks, all were replaced in 4 and 5 s. When they had not, all 1,000 were named, and no wrong byte was read |
| `ColdReads`, with 100 ms added to SeaweedFS | One request for each file of 8 KiB, and 131 ms for the slowest. Most had been fetched ahead. 1 GiB at 155 MB/s |
| `Appends` | 2 MiB of a log takes 386 KB, and 60 appends of 1 KiB add 43 KB |

## Saves beside the vault

`-run TestMeasureSaves -measure 1`, alone on that machine: 800 commits a second, one in 21 of 1 MiB, timed to their acknowledgment.

At first the vault took their p99 from 16 ms to over 100. The guess was the shared disk. That was only part of it: with the vault in memory the p99 still doubled, in the storing of blocks and in the commit alike.
The cause was the burst. Each point made its keeper upload ten seconds' blocks at once, and all 16 woke together.

Now a block leaves when it is 10 s old, so uploads have the pace of the saves, and a point waits for its blocks. Later ones only fill up an object, and keepers rest for random times. The two changes were not measured apart.
The price is lag: 21 s, from 10.

| p99, ms, against none in the same run | A point's worth at once | As they ripen |
|---|---|---|
| The vault on the servers' disk | 113 against 16.1; 74 against 16.7 | 15.0 against 15.4; 20.9 against 16.6 |
| In memory | 34 against 15.4 | 15.0 against 17.6 |

Cut off, the p99 was 16 to 19 ms against 15 to 17, before this change. An outage of ten minutes has not been measured.

Not tried: a limit on objects in flight, which shortens the burst's queue but not the burst; and shorter cycles, which multiply the requests of a quiet shard.

## Wrong guesses

- A recall that could not reach the vault answered "unavailable", as designed. Gateways then stopped asking devices, so an outage of the vault made a lost block less available than having no vault. They now ask either way.
- A point that lacked a lost block stayed the newest after the block came back, since nothing had changed. That now counts as a change.
- The demo's vault heals what tests destroy, and would hide a collector that took a live block. Tests of the servers alone turn it off.
- The first measurement of saves ran beside that of the keeper, on one disk, and gave a 99th percentile of 44 to 693 ms with no vault at all. It was thrown away.
- A keeper was replaced after `replace_after`, a minute. So if one server died a minute before the rest, the newest point was over a minute old. It is now 5 s, and only that server's shards move.
