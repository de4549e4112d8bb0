# What a stored block costs

**Problem.** At peak the reference fleet's twelve block servers used 14 to 16 cores, of 22 allowed for all servers. The aim was 5, and the
floor was put at 1.4. The three plain copies were also 0.4 of the 1.45 bytes that gateways may send for each one delivered.

**Method.** `go run ./test/blockbench peak DIR PROGRAM` gives each of four servers what one of the twelve gets: 1,800 stores a second
in the peak's sizes, from 24 clients. On a quiet machine the old code took 800 µs a store, which is 17 cores, so the bench does show the fleet's cost.
Everything later was measured at a load of 60 to 230 on 32 cores. There the same old code takes 450 to 530 µs, since a starved process batches
by itself, and successive runs differ by more than most changes. So PROGRAM was a script that starts **a different build as each of the four servers**,
and only figures from one run are compared. Each comparison was repeated in the opposite order.

## Where it went

| Old code, quiet machine | µs a store |
|---|---|
| `fdatasync` and `pwrite` | 203 |
| Waking threads, scheduling, the runtime's monitor | 150 |
| Sockets, TLS and the cipher | 121 |
| Pebble and repair | 85 |
| Goroutines, contexts, allocation, copies | 110 |
| BLAKE3 | 29 |
| `fstatfs` | 8 |

On the fleet itself `pwrite` alone was 39%: those machines are fresh, and the first touch of each page of the page cache is dear.

One group of 100 and of 360 KiB, written and synced by a bare program on ext4, in µs of processor time, two runs:

| | 100 KiB | 360 KiB |
|---|---|---|
| Buffered | 521, 567 | 570, 661 |
| The same, dropping the cache behind | 575, 518 | 596, 681 |
| **Direct** | 301, 398 | 308, 368 |
| Direct from huge pages | 229, 385 | 271, 360 |
| Direct with `O_DSYNC` | 307, 317 | 239, 340 |
| Direct into `fallocate`d space | 361, 313 | 398, 323 |
| Direct middle, buffered ends, which needs no padding | 623, 504 | 690, 514 |

The size hardly matters. **The number of groups does**, and then going direct.

## What each change gained

| Change | µs a store, in two runs | |
|---|---|---|
| Before | 531, 451 | |
| One write for a group, direct and padded; 4 ms between groups; one `fstatfs` for each; blocks up to 1 MiB share it | 405, 368 | Disk calls fell from 203 to 55 |
| No goroutine or context for a store: the connection's reader checks it, and the lane's goroutine replies | 377, 330 | |
| Recent entries in a map; repair in fewer, larger rounds; status in turn | 370, 321 | More with twelve servers than with these four |
| Blocks stay compressed (other runs) | 306 to 341, 280 to 316 | A loss here and a gain elsewhere; see below |
| All of the above, against `aaee897` (one other run) | 473 to 339 | |
| A filter of all keys in memory (other runs) | 329 to 302, 344 to 308 | The look-up of a new block was 13% on the fleet |

On the fleet one server's profile went from 1.15 cores to 0.67, in a run that was already collapsing for other reasons. That is about 8 cores for the twelve: **the aim of 5 is missed.**

The 4 ms apply only once callers overlap, and not to groups of 32, so a lone save waits for nothing. At peak they add about 2 ms to a store.
A group's last page is completed by a filler record, so a direct write never touches a page that holds acknowledged bytes. That wastes 0.6% at
peak. A lone block is still buffered and unpadded, or a quiet server's 2 KiB blocks would double. Blocks over 1 MiB stay buffered, since members read them at once.
The price is that a small block's first read comes from the disk: 0.1 to 0.3 ms more here.

## Tried, and not kept

| Option | Against the same build without it | Why not |
|---|---|---|
| 8 ms between groups | 2 and 10% less | 2 ms more for every save |
| A timer slack of 1 ms, to calm the runtime's monitor | 0 and 3% | Too little |
| Two threads; one thread | −5 and 5%; 9% | No room for a burst |
| One thread that sleeps without polling, so that all work is in one batch for each group | 18% | It bounds what any reform of wake-ups can give, and needs a poller of our own |
| The open pack's index only in memory, added to Pebble in sorted runs | Not built | Repair's cursors are in the same database and must never be durable ahead of the entries, so each of its rounds would force a run. Insertion is 2%; look-ups were the cost |
| The gateway reports that three copies landed | Not built | A holder may count a copy only with its server's mark, so the report would have to carry marks and be trusted. Answered from the map in rounds, repair is under 2% |
| Sending a patch to servers that hold the base | Not built | Placement is by hash, so one of twelve holds it a quarter of the time |
| The gateway sends one copy, and servers pass it on | Not built | It moves the bytes without saving any, and the first server sets the p99 |

**Wrong guesses.** We expected wake-ups to be most of what remained; they are under a fifth. We expected the client to get cheaper without its three
goroutines and four timers for a put. It did not measurably (596 and 625 µs a put, one run each): two thirds of it is the cipher, copies and the socket.
An earlier entry found direct writes no better. That was for 4 MiB blocks and by the clock; for small groups they halve the processor time.

**Distance.** About half of what remains follows bytes: receiving, the cipher, three copies in memory, zstd and BLAKE3. The estimate of 1.4 cores assumed six
servers, warm caches and batches from gateways. With 24 gateways and 12 servers a connection carries one store in 13 ms, so every store is a message each way, met with cold caches.
Fewer gateways or fewer servers would change that; nothing in the server can. The largest single item left is zstd, an eighth.

The filter takes a byte for each block. It is made in the background from the whole index after each start, and again when the store has grown by half, so a start is no slower. That was not timed at 100 million blocks.

## Compressed blocks

The estimate was that decoding three more times costs what the bytes save, and that is what we measured: a server pays about 35 µs more for each store,
and a gateway sends a fifth less. So the other effects decide. Disks take a fifth less, the bytes that gateways send for each one delivered fall by about 0.08,
and a gateway no longer compresses again what it reads back. A server still hashes the plain bytes before it stores or serves. It says on each connection that it
takes the compressed form, so either side may be older. Patched blocks stay plain: compressing costs five times what decoding does.

## A slow server, without averages

The client used to follow the mean and deviation of three kinds of request, and stepped around a server once 64 MiB waited for it: 16 s of a gateway's peak traffic.
Now it keeps only the calls that each server has yet to answer.

- A third copy is timed from when the other two answered, so a slow network cancels out. A server 250 ms behind gets nothing that a quorum does not need,
  until it has answered. Nothing is queued on a connection that is 16 MiB behind once its caller has gone.
- A read goes to the home that is least behind. It is repeated only if its connection stays silent in all the time that another server takes to answer an empty question.
  A queue on the reader's own link delays that answer too, so no estimate is needed. Once bytes flow, the silence has to last a second.
- Batching small blocks into one call was deleted. At the fleet's density it never happened, and the connection's writer joins frames anyway.

On a bed with one of six servers capped at about half of what it needs, the old and new clients had the same p99 within the noise (446 and 435 ms),
and nothing piled up. The machine's load was about 100, so this shows little. Nor does the bench, at a load of 130 to 190, show more than that nothing collapses:

| A put's p99 in ms, two runs, with one server of four | Before | After |
|---|---|---|
| Well | 65, 68 | 37, 46 |
| Running 10 ms in 50 | 105, 69 | 90, 45 |
| Stopped for 5 s | 307, 125 | 79, 35 |

**Known fault, older than this work.** Repair has one loop, and waits for each server that it asks to fetch. A server that stays too slow for its share therefore holds up
every other's repair: in that run they got through 17,000 probes of 41,000. New blocks have their three copies meanwhile, on stand-ins. The cure is to let the feed only list what
each home is owed, and to pay each list in its own goroutine.

## Two old races that slower rounds exposed

Both showed once, under the race detector on a loaded machine, and the causes are from reading the code.

- **Garbage came back.** A copy that a delete spared for its youth was announced to repair, which copied it back to the servers that had deleted theirs; those copies were then the young ones.
  With a grace near repair's delay that can go on for ever. Such a copy is now announced to collection alone, and the grace is at least three of repair's delays.
- **A needless stand-in.** A starting server swept as soon as one peer had answered, and took the others for down. It now gives each up to 2 s.

A third showed once in the test of a scratch folder: 41 MB stayed after `folder empty`. The logs have the order: repair began on three blocks, collection deleted them, repair found no source,
and a gateway restored them. Now devices are asked only for blocks that a revision names. The same repair could also have copied from a server that the delete had yet to reach,
so a server refuses, for a minute, to repair what a delete with no grace would have taken. Asking the shard before every repair was rejected: uploads that await their commit need three copies too.

## A blind spot in fsck

The fleet's test of a build whose collection ignores references stopped failing, and the new map of recent entries was the first suspect. But every pack was empty, and `fsck` called
all 65 blocks healthy: before it reported a missing block it asked whether that had expired, by the very call that the build had broken. The test had only ever passed through its
read-back, which a gateway's cache had begun to answer. `fsck` now lists the retained blocks again.

## Calls between servers

Each server asked every other for its status twice a second, and probed each ten times a second. Now it asks about seven a second in turn, and at once one that is down or
has shown a new boot; a starting server calls everyone, so restarts announce themselves. The feed is read every 100 ms for each other server, up to 5 s, which is ten calls a second
up to 50 servers. What still grows is each idle connection's ping, and probes beyond 50 servers.

## Small changes to large blocks: a design, not built

301 appends of 64 bytes to a 2 MiB log store 1.8 GiB, because each revision is a new block.

| Option | Flaw |
|---|---|
| A server stores a difference from a similar block in the same pack | No new references to count, and it passes that test. But a busy server fills a pack in seconds, so it would save nothing in use |
| The same, across packs | Each server still keeps one whole copy, so 86 servers keep 86. Deleting a base must first rewrite what depends on it, on all three holders at once |
| Older blocks become differences from newer ones, in the background | A copy then depends on other servers, and three copies are no longer three |
| Smaller blocks, cut by content | Eight to sixty times the index and the metadata, for every file |
| **A revision names a base block and a patch, which is an ordinary block** | Devices, gateways and metadata all have to learn it |

The last is the one to build. The gateway already has the patch. It would store the patch in place of the result, against the last *whole* block so that no chain forms, and store a whole
one again once the patches since add up to its size. The revision retains both, so promises 1 and 5 rest on the rules that they do today, and block servers do not change. A reader fetches both at once and checks the
result's hash. The log would take about 3 × (2 × 2 MiB + 3 MB), an eightieth. Gateways would also stop sending whole blocks for patches, an eighth of what they send to block servers at peak.
