# The block store

**Problem.** Most blocks are a few kilobytes and most bytes are in 4 MiB blocks. Each must be fsynced before
its commit, at 8,000 to 16,000 a second, and a server may hold 100 million. Restart time and memory must not
follow that number.

Earlier measurements of durable 16 KiB puts with 64 writers, on a similar machine:

| Store | Puts a second | Bytes written for each byte |
|---|---|---|
| A file for each block | 8,600 | 1.03 |
| Pebble holding the data | 14,400, and falling behind on compaction | 3.5 |
| Append-only packs, group fsync, unsynced index | 21,700 | 1.01 |

**Chosen: packs, with an index that is only a cache.** Pebble runs without its own log, because the packs are
one. A put costs one write and a shared fsync. After a crash the index is some earlier state, which records
how far it had read each pack. The format is drawn in `internal/blocks/pack/format.go`.

- **Two lanes.** Small blocks and stamps go to one pack and large blocks to another, over separate
  connections, so a small save's fsync never includes 4 MiB of someone else's.
- **Torn tail or rot.** Each header says how much of the pack was durable when it was written. Replay rehashes
  only the data past the highest such claim, so a rebuild of large blocks reads headers alone.
- **Nothing in a pack's first bytes.** The version and the checksum's salt are in the file's name. A header at
  the front would be one sector whose loss costs 256 MiB. The salt keeps a pack stored inside a user's file
  from being read as records after damage.
- **A pack is never appended to after a restart or a failed fsync.** Linux may drop the unsynced pages and
  still report the next fsync as good. Replay drops the cache before it reads, for the same reason.
- **Stamps** are 64-byte records. An entry names the pack that holds its stamp, so rewriting carries stamps
  along and a pack's live bytes are exact. A pack is removed only when they reach zero.
- **Blocks were stored uncompressed,** so that a server could check one with a hash alone. [That has changed](block-server-cost.md#compressed-blocks).

## A block with one copy in reach

One `restore` in 1,200 failed, just after a block server lost power. Blocks that a commit inherits are checked without a stamp,
and that check alone did not copy from a single good copy, having no epoch to give the new ones. It called the block missing,
and the restoring device was asked for bytes that it never had. Killing two of four servers reproduces it every time.

The check now knows the epoch, and uses it only for the copies that it makes. With no copy in reach the answer is still "missing":
"unavailable" would stop a device that holds the block until the servers were back. So a restore that is asked for a block
fetches it like any reader, which waits for its servers and asks the members. An administrator's rewind has no device behind
it, and calls a block lost only once every server has said so.

## Speed

`go run ./test/blockbench cluster DIR` drives the demo's four block servers, on one disk, as a gateway would.
Three alternating runs each, on an otherwise idle 32-core EPYC virtual machine; the first run of all, on fresh
memory and disk, is in the first place of the first column.

| Work | Through the page cache (kept) | Large blocks with O_DIRECT |
|---|---|---|
| Put 1 GiB, s | 3.58, 1.02, 0.96 | 1.05, 1.06, 1.00 |
| Get 1 GiB, s | 0.75, 0.31, 0.32 | 0.49, 0.50, 0.45 |
| Put 1 GiB, one server paused, s | 4.85, 1.04, 1.04 | 1.61, 1.37, 1.71 |
| 16 KiB put beside 1 GiB, p50 ms | 1.6, 1.5, 1.5 | 6.6, 12.0, 10.1 |
| The same, p99 ms | 25, 43, 45 | 22, 26, 27 |
| 1 GiB from one mount to another, s | 2.54, 2.50, 2.31 | 2.59, 2.65, 2.68 |

A profile on a busy machine had put 40% of a server's CPU in the buffered write, and we expected O_DIRECT to
win. It did not: both take a second to put three copies on the one disk, reads lose the cache, and small puts
wait longer. It never had the first, slow run, so it may be better on a machine that has just started; on the
busy one it took 3.8 s against 3.5 to 3.9. It is kept as `block-store-direct-writes.patch`, which applies at `81fe443`.

The servers are not what holds up a large file: it is readable on the other device [about 0.1 s](network-speed.md#who-gets-the-disk)
after the application's last write. A small put's p99 beside a large upload is the wait for the shared disk, which
lanes cannot remove.

What did help, found by profiles on a busy machine and not timed one by one:

- A put looked its block up twice, the second time under the lock that all writers share. Counters by hash now
  show that nothing has changed between the two.
- About 30% of a server's CPU under small puts went on garbage collection of request frames. They are reused now.
- A device that sends a block early asks about it again at the close. In mid-flight the answer was "missing" or
  "one copy", and most servers stored the first block of a 9 MiB file twice. A test that damaged "every copy"
  found this by leaving one good. The client now lets a put land before it answers.

A quiet lane writes its small blocks over zeros, which spares each fsync the file's size: 0.62 ms instead of 0.83 on a lone
save's path. A busy lane does not, since it would write every byte twice and shares its fsyncs anyway.

## Growth

`go run ./test/blockbench index DIR ENTRIES` has the figures in [the manual](../docs/blocks.md). Memory is the
128 MiB cache and the memory tables. A clean start reads one row for each pack. A start after a crash replays
at most the memory tables, about 40 to 65 µs a record, mostly index look-ups with a cold cache.

That benchmark has few packs, since its blocks are tiny. A separate trial with 75,000 one-block packs, as many
as a full 20 TB disk has, opened in 1.3 s with a warm cache, so start time does follow bytes stored, gently.
Adding up those packs for the metrics holds writers for about 5 ms.

Two more things are flattered. The store is filled in order of hash, so the million random puts that are timed meet
a fully compacted index, and the cost of compaction over weeks is not measured. And the index fitted in the
page cache; where it does not, a look-up costs a read, so it belongs on flash.

## Finer cases

[The manual](../docs/blocks.md) gives the rules. These are the cases that they came to at `5bf5791d`.

| Case | What a gateway does |
|---|---|
| A server is 250 ms behind the other two | It gets no new blocks until it has caught up, unless there is no other second copy or second zone. The next server stands in |
| A store has no second answer after 0.5 s, and three times as long as the first took; or after 3 s | It asks a fourth server, outside the zone that has answered |
| With three zones, a store has taken 4 s while under 8 MiB of others moved | For 40 s it sends only two copies, and repair makes the third. It asks another server only after 3 s of silence |
| A read | It goes to the home that is least behind |
| A read is silent for 25 ms, or for 1 s once its block is arriving | It is repeated on the next server, if that answers an empty question first. A full link at the gateway delays that answer too |
| A read has been arriving for 1.5 s | It is raced against the next home, one read for each server at a time. If it loses, that server is asked last for 30 s, and all its long reads are raced |
| A call is unanswered for 30 s more | Its connection is closed |

| Event | What happens |
|---|---|
| A home is down, full, or cannot write | New blocks go to a stand-in, in a zone that would otherwise have no copy if there is one. It hands them over when the home is back |
| A call takes over a second, and a second more for each 16 MiB | That server gets its copies at its own pace, and the others do not wait |
| A server stays away, or its disk takes no writes, for `replace_after` | Its older blocks are copied to others too, up to [their reserves](../docs/room.md#the-reserve) |
| It returns with an empty or old disk | The others refill it. `/ready` answers 200 once all that can be reached have done so, unless two that were cut off had not finished |
| Its disk hangs for 15 s, or fails writes | `/ready` and `cluster status` say so, and so does each gateway once fewer than two can write |
| A read or the scrub finds a bad copy | The copy stops counting, and is replaced 1 to 6 s later, sooner with fewer servers, even on a full server |
| The disk fails to read a copy | It counts as bad, but its pack is kept until it is read, replaced or collected |
| A save, restore or rewind reuses a block with one copy, or one zone's, in reach | The gateway copies it to other servers before it commits |
| With none in reach | A device that holds the block sends it. Otherwise a save waits for a server that has it, and a restore or rewind waits 20 s |
| Every copy is bad | If a revision names it, gateways ask the folder's connected devices for it, and again about every 30 s |
| No copy is left | The census finds it, and it counts in `lost_blocks`. Every 2 s that looks up 4,096 of each shard's retained blocks in the indexes. After a round that finds none it rests five minutes, or until a server loses blocks |
| A server is added, drained or removed | Only the blocks whose homes or stand-ins changed are moved. A copy is dropped once all three homes have reread theirs. On a draining server, stand-ins count too, unless all share one zone of three |

No pause and no wrong clock can make collection take a block that is needed. Nor can metadata that has gone back: a server obeys a delete only if the shard still has all that it and the collector have seen. A device [has its uploaded blocks kept](../docs/protocol.md#saving)
until their commit, however long that takes. One that is offline for longer than `grace` sends them again. Expired blocks wait for a server that is down, but only for `replace_after`.
When it returns it copies none of them back, and frees its own as it goes round its blocks, 32,768 at each collection, or at `vouch admin gc`.

| Work | Median | Worst |
|---|---|---|
| Put 16 KiB alone, p50 | 1.2 ms | 1.2 ms |
| The same with one server paused | 1.2 ms | 1.2 ms |
| Put 16 KiB, 128 at once | 19,300 a second | 10,000 a second |
| Get 16 KiB, 128 at once | 54,600 a second | 35,800 a second |
| Put 1 GiB | 1.02 s | 3.58 s |
| Get 1 GiB | 0.32 s | 0.75 s |
| Put 16 KiB beside a 1 GiB put, p50 and p99 | 1.5 and 43 ms | 1.6 and 45 ms |

`go run ./test/blockbench index DIR ENTRIES`: one store of 8-byte blocks, filled in order of hash and then given
a million more in random order. One run each, on a machine of the same kind that was busy with other work, so
small differences mean nothing. The index was in the page cache.

| Entries | 1 million | 10 million | 100 million |
|---|---|---|---|
| Put alone, p50 | 0.42 ms | 0.38 ms | 0.44 ms |
| Puts a second, 64 at once | 24,000 | 34,500 | 23,600 |
| Read an old block, p50 | 19 µs | 34 µs | 39 µs |
| Look up 1,000 changed blocks, as repair and collection do | 11 ms | 15 ms | 12 ms |
| Delete 1,000 blocks | 22 ms | 28 ms | 29 ms |
| Peak memory at work, and after a crash | 272, 147 MiB | 278, 320 MiB | 310, 405 MiB |
| Start after a clean stop | 0.02 s | 0.02 s | 0.17 s |
| Start after a crash, with about 60,000 puts to replay | 2.3 s | 2.7 s | 3.9 s |
| Index on disk, after filling | 97 MiB | 734 MiB | 7.0 GiB |

## Slow and busy servers, as built

A server that is 250 ms behind the other two gets no new blocks until it has caught up, and the next stands in. A store with no second answer after 0.5 s asks a fourth server.
A read goes to the home that is least behind, and is repeated on the next if it is silent for 25 ms, or crawls.

A server counts only under the name in its certificate. A block that a device sent
compressed is stored so. A busy server fsyncs small blocks together, every 4 ms.

`go run ./test/blockbench peak DIR PROGRAM` gives four servers of any `vouch` program the load of those in [the fleet](../docs/fleet.md), and prints the processor time for each store.
