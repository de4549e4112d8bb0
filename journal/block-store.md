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

`go run ./test/blockbench index DIR ENTRIES` has the figures in [the manual](../internal/blocks/README.md). Memory is the
128 MiB cache and the memory tables. A clean start reads one row for each pack. A start after a crash replays
at most the memory tables, about 40 to 65 µs a record, mostly index look-ups with a cold cache.

That benchmark has few packs, since its blocks are tiny. A separate trial with 75,000 one-block packs, as many
as a full 20 TB disk has, opened in 1.3 s with a warm cache, so start time does follow bytes stored, gently.
Adding up those packs for the metrics holds writers for about 5 ms.

Two more things are flattered. The store is filled in order of hash, so the million random puts that are timed meet
a fully compacted index, and the cost of compaction over weeks is not measured. And the index fitted in the
page cache; where it does not, a look-up costs a read, so it belongs on flash.
