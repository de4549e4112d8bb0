# Speed between the device and the servers

Figures marked *busy* come from a shared 32-core virtual machine at a load of 60 to 120, so only
their ratios mean much. *Quiet* is the same kind of machine with nothing else running.
`go test ./test/network -bench .` times the servers and the link without a mount.

## Idle devices cost more than the peak's deliveries

Failing over within 3 s needs a sign of life about every second, and 120,000 of those a second
outnumber the 80,000 deliveries.

| Liveness | Gateway CPU for each idle device (busy, 10,000 devices) |
|---|---|
| The device pings after 600 ms of silence, and the gateway answers | 93 µs/s |
| The gateway sends a beat after 1.1 s of its own silence; timers fire in 20 batches a period | 29 µs/s |

A ping was an epoll wake-up, two reads, a goroutine and a write. On separate machines pings were also
two thirds of all packets. A beat does not show that the gateway can hear, so it counts for nothing
while a call is waiting.

An idle device takes 23 KiB of gateway memory, and 27 KiB just after all have connected. The guess
that TLS buffers would need replacing was wrong: an idle connection has one goroutine and borrows its
write buffers. What did show in a fleet's figure was the block cache and Go's habit of keeping twice the
live heap, so caches now expire after 3 s and the heap is trimmed once the gateway goes quiet.

## Overload became a handshake storm

With the machine starved (peak workload, 9,600 devices, load 170) one gateway was seen holding 3,478 of
its 4,800 or so. A late pong looked like death, and each reconnection cost a handshake and resent every
request in flight. Now silence only starts a search for another gateway, which is called off if the old
one speaks. A gateway whose own timers run late also stops blaming the network.

With 300 light devices at 100 saves a second (busy), the slowest save when one server failed for 7 s:

| | Killed | Paused | Partitioned |
|---|---|---|---|
| Gateway | 0.44 s | 2.27 s | 2.37 s |
| Metadata server | 0.54 s | 1.23 s | 1.36 s |

A gateway that was slow but alive (100 ms added to each read and write) kept its devices, and saves took
4.6 s. Having it compare itself with its peers was rejected: a gateway that sheds everyone whenever it is
busy sinks the next. Moving after any late commit would add handshakes just when the block servers are
the trouble. So a device with a late commit times an empty request, and moves only if that is slow too
and another gateway is quick. The slowest save is now 0.65 s.

## Congestion became a reconnection storm

The fleet's first run at 120,000 devices, on too few machines, never drained. The links were full, not
the processors. One gateway had accepted 160,000 connections in two minutes for its 8,500 devices. The
guard above only knew about CPU starvation, and four things fed each other:

- A gateway whose peers did not answer in 250 ms took itself for cut off, and sent every device away.
  Now it must also have lost every shard, and it sheds in waves that stop when the silence does.
- The control group's freshness was counted from when a watch was sent, as the lease must be. With a
  400 ms long poll, 200 ms of delay was enough to look stale.
- A lapsed lease ended every subscription. Now it holds the feeds, and one read for each folder resumes them.
- Commits for a shard 1.2 s silent were refused after their content had crossed the link, and sent again.

Devices also count slow greetings, and double their waits for each. A failed gateway leaves the others
quick; congestion does not.

Reproduced on one machine: the peak workload at a tenth of its size for 12 s, with `tc` holding loopback
in a private network namespace to 4 Gbit/s, about half of what is offered. One run each.

| | Connections after the first 12,000 | Time to deliver everything | Gateway CPU for each commit |
|---|---|---|---|
| Before | 220,000 | 42 s | 34 ms |
| After | 7,000 | 30 s | 17 ms |

## A large file in a large folder

Hundreds of connections each encrypting 4 MiB filled Go's run queue, and a small save waited behind them
at every step. Long frames now take turns at a third of the processors. With 128 MiB going to 500 members
on one machine, small saves went from p50 1.45 s and p99 6.8 s to 0.30 s and 2.5 s, and the large file took
as long as before (18.5 s). That is one run each, the two builds also differed by the changes above, and
the process holding the devices was itself near its CPU limit.

## Exchanges at a 20 ms round trip

A block over 256 KiB took four: ask what is missing, put, commit, fetch.

| A 600 KB save, p50 (busy, run side by side) | No delay | 20 ms |
|---|---|---|
| Blocks ride up to 256 KiB | 51 ms | 135 ms |
| Blocks ride up to 1 MiB | 45 ms | 65 ms |

The price is that such a block is sent without asking whether the servers have it, and reaches members
that keep the file on demand. Above 1 MiB the transfer outweighs the exchanges, and would hold up
small saves on the main connection.

## 1 GiB

| Step (quiet) | First write to readable | Of which writing |
|---|---|---|
| Baseline: upload while writing, then download | 3.9 s | 2.5 s |
| Receivers stage blocks as they are announced; no second read at close | 2.35 s | 2.3 s |

The second read was a surprise. At close the device asks about all 256 blocks, and "already have it"
meant reading each again on two servers. Receipts (see gateway-fan-out.md) were meant to prevent that,
but only the commit used them. What is left after the last write is 60 ms; the rest is the mount's.

A receiver cannot know where an announced file will land, so it stages nothing in a folder that has
anything on demand, or when it has a budget.

## Copies and system calls

Go's TLS makes a system call for each 16 KiB record, and each frame was a fresh allocation. Records are
now gathered beneath TLS, frames sent once come from a pool, and a block is sent from where it lies.

| One call on one core, both ends (two alternating runs) | Before | After |
|---|---|---|
| 300 B | 37, 37 µs | 33, 42 µs |
| 16 KiB | 83, 83 µs | 58, 82 µs |
| 200 KiB | 574, 609 µs | 346, 446 µs |
| 4 MiB | 11.9, 13.3 ms | 8.9, 11.5 ms |

The time saved is modest, because 45% of it is AES-GCM at 2 GB/s a core and 32% is the kernel. The
memory matters more: 500 members fetching one block no longer make 500 copies. Kernel TLS or a record
layer of our own would go further, and were not worth owning cryptographic plumbing.

## Making the comparison fair

Our benchmark had Syncthing's lone save at 170 ms, and an earlier measurement at 15. Its index sender (`lib/model/indexhandler.go`)
rests for 250 ms after each message, and a device sends one for a file that it merely received, too. Saves 50 to 150 ms apart
mostly timed that rest, so the 24× that we first printed was worthless. Saves now come 300 to 700 ms after the last arrival, from
one device. Syncthing then takes 10.4 ms (quiet), and its p99 at 20 devices falls from 304 to 152 ms. We feared that sparse saves would
slow Vouch as well; they do not (6.1 to 6.5 ms), because its processors have gone idle within 50 ms anyway.

Two more changes apply to both products. The clock starts before the close, not after it. And the 10,000 files are read on the
other device while they are written: reading them all afterwards took a second, which was a fifth of Vouch's figure and nothing to Syncthing's.

## A lone 16 KiB save

Timestamps in every process, medians of 100 saves, quiet, before the changes below:

| Step | ms |
|---|---|
| Close, seal, read back and check, send | 0.6 |
| Eight hops between processes, about 0.27 each, and the work in gateway and shard | 2.6 |
| Write and fsync on the second of three block servers | 1.1 |
| Fsync on the leader and a follower | 0.6 |
| The receiver learns, checks, stores and tells its kernel | 0.65 |
| The application looks again; four FUSE requests | 0.55 |

The hops were the surprise. A call and its reply take 83 µs in a loop, but here each wakes an idle virtual processor with cold caches,
and then so does every hand-off between goroutines. Growing new goroutines' stacks was 4% of all CPU.

| Tried (quiet, two runs each on one machine) | p50, ms | |
|---|---|---|
| Before | 7.2 to 7.35 | A slower machine than the table's |
| The caller writes a small frame itself if the connection is quiet | 6.9 | Kept |
| And a handler's stack grows in one step | 6.1, 6.2, and 6.9 in a third run | Kept |
| And fan-out writes in the caller too | 6.1 | No gain |
| And timer slack of 1 µs, to shorten the scheduler's sleeps | 6.4, 6.8 | No gain |
| And `GOMAXPROCS=1` on the servers | 5.9 | Bounds what is left in their hand-offs |

A second round, on another machine:

| Tried | p50 in three runs, ms | The step itself, ms | |
|---|---|---|---|
| The kept ones above | 5.8, 5.8, 6.3 | | |
| A quiet block server keeps zeros ahead of its records | 5.6, 5.8 | Fsync 0.83 to 0.62 | Kept |
| And a receiver keeps one empty file ready | 5.2, 5.6, 5.7 | Storing 0.49 to 0.08 | `network-speed-standby-body.patch`, against `2ea662a` |

The ready file was left out because tests rightly require that an idle device holds no unused body, and the gain was within the runs' spread.

### The save that seemed to have slowed

One set of final runs gave 7.0 to 7.4 ms against the baseline's 5.4 and 5.6, and we suspected the last changes. It was the order of
the runs. On ext4 without a journal, the allocator passes over every inode that was deleted in the last few minutes, and each `pair` had
followed the removal of another run's 20,000 files. Quiet, p50 in ms:

| | Baseline | Then | Of which the receiver's `create` |
|---|---|---|---|
| On a disk with no recent deletions | 6.3, 5.9 | 5.6, 5.7 | 0.14, 0.18 |
| Just after a `many` | 7.4 | 7.4 | 1.7 |

So lone saves are now timed first. A ready file would hide that cost too. We reckoned that on a disk at rest it could save at most the 0.15 ms;
[it saves about twice that](#the-last-tenth).

### Where 5.6 ms go

Timestamps in every process, medians of 50 saves, quiet, before the changes below.

| Step | ms | Of which Vouch's own work |
|---|---|---|
| FLUSH, the application's wake-up, RELEASE | 0.16 | |
| Seal, queue the op, read back, check | 0.45 | 0.33 |
| To the gateway; its checks | 0.39 | 0.08 |
| To the second block server; hash and write | 0.50 | 0.11 |
| Its fsync | 0.65 | |
| Index; to the gateway; to the leader; scout | 0.61 | 0.19 |
| To a follower | 0.29 | |
| Its fsync | 0.60 | |
| To the leader; apply; to the gateway | 0.50 | 0.14 |
| To the receiver | 0.33 | |
| Learn, store, tell the kernel | 0.54 | 0.41 |
| The application looks again; four FUSE requests | 0.60 | about 0.15 |

The quickest hops, which carry a few bytes, take 0.17 ms. Eight of those, the two fsyncs and the two applications' own waits come to
about 3.2 ms, which is this design's floor here. The 1.4 ms of work is spread over forty small steps, each on cold caches.

| Tried (quiet, three alternating runs, saves 100 to 160 ms apart) | p50, ms | |
|---|---|---|
| Before | 6.2, 5.9, 6.3 | After a few large files were deleted |
| The mount's reader yields to the commit, and shard and gateway write the news themselves | 6.0, 5.4, 6.0 | Kept, for a process with nothing else to tell |
| The gateway spins on the socket while it awaits a block server or the leader | 6.1, 6.0, 6.4 | No gain: the wake-up is the smaller part of a hop |
| `GOMAXPROCS=1` on the servers | 5.7, 5.4, 5.8 | Only 0.1 to 0.3 of that is in the servers' steps |

| Considered, and not built | Would save, ms | Why not |
|---|---|---|
| The block in the Raft entry, so that the two fsyncs overlap | 1.4 | Any entry in a follower's log may be committed by the next leader, whatever became of the block. So the shard must keep such blocks, serve them and drain them to the block servers: a second block store in the state machine, which a busy cluster could not afford to use |
| The leader holds the commit, and the block servers tell it directly | 0.3 | Three more packets for each commit, where packets are the fleet's limit |
| Receivers store the content before its commit | 0.3 | One more packet for each delivery, or the content twice |
| The content leaves at FLUSH | 0.3 | A second request for each save, and the blocks of killed writers and temporary files would leave the device |

### The last tenth

At 5.4 ms against Syncthing's 10.4, the goal was 0.2 ms away, which is less than one run differs from the next. So six clusters ran at once,
one for each build, and took turns at 100 saves each. Two had the same build, to show the noise.

| Quiet, p50 in three rounds | ms | |
|---|---|---|
| Before, twice | 5.25, 5.47, 5.53 and 5.48, 5.66, 5.59 | |
| The mount's reader polls for 600 µs, and starts to when it has told the kernel of a change | 5.25, 5.51, 5.60 | No gain |
| Profile-guided optimisation, from `pair`, `mixed` and `many` | 5.50, 5.66, 5.69 | No gain |
| A receiver keeps one empty file ready | 5.27, 5.12, 5.05 | 0.35 ms on average. Not kept |
| All three | 5.18, 5.18, 5.13 | |

The ready file would put the ratio at about 2.0, though it was not run beside Syncthing. It fails the two randomised tests that end by
requiring that a device holds no unused body (`TestRandomChangesConverge` and `TestRandomHistoriesReadAsWrittenWithoutTheNetwork`). We kept those as
they are, and the goal stays missed. Whoever takes it up needs a check that excuses exactly that one empty file.

A trace of system calls shows nothing else as large. A save meets about 40 page faults, and about 15 times a thread spends 10 to 40 µs waking another.
Faults matter more for a 600 KB save, where the gateway alone has 450, on fresh heap. Sparing its copy of the block gave 14.2 and 16.0 ms
against 14.4 to 14.6 and 16.2 to 16.9 (busy), but the cache would then hold whole requests that it does not count.

## 1 GiB, again: the disk

Once the mount took the file in 0.6 to 1.0 s, the total stayed near 2.0. A timeline shows the commit leaving 0.9 s after the close, with
puts waiting on fsyncs throughout, and only 65 ms from there to readable. Four or eight plain `O_DIRECT` writers put 4 GiB on that disk in
2.05 to 2.5 s; the best that we saw on any of these machines was 5 GiB in 1.6 s. Vouch writes five copies to it (sender, three servers, receiver), of which
Syncthing writes two and syncs one. So the servers' three alone take 1.0 to 1.8 s, about the whole goal.

Each byte is hashed six times (twice at the sender, at the gateway, on three servers) and once more at the receiver, plus twice if its gateway has to read
the block back. It crosses TLS five or six times. That is about 25 processor-seconds, which 32 cores can spare.

| Tried (quiet, two runs each; the first run on fresh memory took 3 to 6 s and is left out) | Total, s | |
|---|---|---|
| Before | 2.0, 2.1, 2.0 | |
| 20 blocks in flight each way, not 8 | 1.8, 1.9 | Kept for uploads, as a window that opens only while puts are quick |
| And 8 connections, not 4 | 1.9, 1.9 | No gain |
| Hashing on one goroutine, not many | 2.4, 2.1 | Worse |
| 20 in flight, and a lazier collector | 1.8, 1.9 | No gain |
| The receiver leaves writing out for later | 1.8, 1.8; with the faster mount 1.7 to 3.3 | Unsteady, and no help where each has its own disk |
| So does the sender | 4.6, 2.3; with the faster mount 2.1, 1.9 | No gain, and the application's fsync would pay |

### Who gets the disk

Those trials changed one device at a time, and left the sync that follows a close. Bounds taken later, quiet, two runs each, when
the mount had gone back to storing every write before it answers:

| | Writing, s | Total, s |
|---|---|---|
| Before | 1.30 to 1.41 | 1.75 to 1.94 |
| Neither device writes anything out until the file has arrived | 1.38, 1.45 | 1.44, 1.58 |
| And the servers make only two copies | 1.32, 1.35 | 1.41, 1.43 |
| The block servers' data in memory | 1.42, 1.51 | 1.47, 1.56 |
| That, and no write-out: nothing touches the disk | 1.33, 1.41 | 1.38, 1.47 |

So the acknowledgment was waiting behind the devices' own write-out, and hardly behind the third copy. But a device that wrote nothing
early would make an application's fsync pay for all of it. The idle I/O class fits badly too: its requests hold the queue's slots, and an
fsync that waits for one can starve. **Kept:** a device writes out one block at a time, and its background sync waits up to a second for that.
Against the servers' seventy blocks in flight that is a small share, and an idle disk is still kept busy. Waiting for a range
consumes the file's error as a sync does, so it takes the sync's lock and leaves the same mark.

| Quiet, three alternating runs | Writing, s | Total, s | |
|---|---|---|---|
| Before | 1.41, 1.36, 1.25 | 2.13, 1.80, 1.83 | |
| One block at a time, and uploads reuse their buffers | 1.30, 1.45, 1.38 | 1.45, 1.57, 1.48 | Kept |
| And each hash on one goroutine | 1.36, 1.30, 1.35 | 1.46, 1.46, 1.51 | No gain |
| And `GOGC=400` everywhere | 1.19, 1.24, 1.27 | 1.36, 1.40, 1.41 | Not worth up to five times the heap |
| Serial hashes, and the third copy left to repair | 1.11, 1.26, 1.23 | 1.26, 1.35, 1.41 | A new file would be on two disks for longer, and for ever longer under a steady stream |
| No upload before the close | 0.76, 0.78, 0.76 | 2.11, 2.18, 2.11 | |

What is left is the write: one thread takes each MiB from the kernel, checksums it and stores it before the next may come. Alone that takes 0.76 s.
It takes 1.3 while the other eleven processes keep 16 to 20 of the 32 processors busy with the same bytes, and every part of it slows alike.
The disk's limit is close behind: 4 GiB of direct writes took 1.96 and 2.08 s, and the best that Vouch got from it was 3.2 GB/s, or 1.0 s for three copies.

### With the spool

Since a stream's writes are answered from [the spool](mount.md#the-spool), writing takes 1.1 to 1.25 s, and the wait after the close has grown
by about as much as that saved. The goal is 1.3 s in all.

| Quiet, three alternating runs | Writing, s | Total, s | |
|---|---|---|---|
| Before | 1.26, 1.22, 1.11 | 1.68, 1.55, 1.41 | |
| Each hash on one goroutine | 1.05, 1.08, 1.16 | 1.51, 1.57, 1.52 | No gain |
| 48 blocks in flight up, not 24, and 20 down, not 8 | 1.53, 1.18, 1.20 | 1.67, 2.24, 2.22 | Worse. At a 20 ms round trip 2.23, 2.02, 1.92 against 2.11, 2.12, 2.71 |
| Neither device writes anything out early | 1.39, 1.11, 1.24 | 1.51, 1.46, 1.39 | Within the spread |
| Profile-guided optimisation | 1.14, 0.96, 0.99 | 1.41, 1.44, 1.27 | Perhaps a tenth, and still short. Not kept: it needs a profile kept current, and compiles every package again |
| Three `dd`s, each writing 1 GiB with `O_DIRECT` and a sync | | 1.77, 1.52, 1.50 | The servers' copies alone |

So on one disk the file already arrives in the time that three plain writers need for the servers' copies. Putting those in `/dev/shm` gave no
bound this time (2.50, 1.66, 1.62): the host was holding the processors back during those runs and the `dd`s, which may have slowed the `dd`s too.

## An edit in a large file

A 4 KiB edit in 1 GiB took 180 ms, of which the servers had 27. The receiver had the new revision after 50, and then its notice for the
name took 114: the kernel frees a node's pages in whichever call lets go of it last, and this one holds the directory's lock. Now a notice for the
old node goes first, from another thread, and so is the last to let go: 42 ms. Keeping the node and dropping only the changed pages would also keep
the cache warm, but a reader could then meet new bytes with an old size. What is left follows the 4 MiB block, which is read, patched and hashed
at the sender, the gateway and the receiver, and stored whole three times.

One edit in three still took 150 to 200 ms. That notice was not sent for a file that was open, and a program that keeps looking often has it
open. The 110 ms then fell to the notice for the name, or to the program's next `open`. It is now sent for any file that is wholly here, since its
reader can get the pages again: the slowest of five took 53 and 58 ms in two runs.

## Left unexplained

- The last table has 1 GiB at 1.69, 1.58 and 1.76 s, of which writing is 1.56, 1.32 and 1.57. At `ab5b7c7`, on another machine, it was 1.50, 1.66 and 1.45,
  with 1.19, 1.23 and 1.10 for writing. The baseline took 3.8 to 4.15 s on both. The two builds were not run side by side.
  The spool gained its checksums between them, but [the trials above](#with-the-spool) had those too, and wrote in 1.11 to 1.26 s.
- The p99 of `mixed` is 41 to 46 ms, and was 18 to 21 at `5bfe2f9`, on another machine. Nor were those two.
- With 20 devices the median save is 0.5 to 0.9 ms slower than the baseline's, in three alternating runs. With two it is 0.4 to 0.9 ms faster.
- At `c5fd728`, a lone save timed straight after the run of 10,000 files took 6.8, 7.0 and 7.6 ms, against the baseline's 6.3, 6.0 and 6.4 (whose first
  run had nothing before it). Two small fixes later, timed alone on a fresh machine, it took 5.5, 5.5 and 5.6 against 6.4, 6.0 and 5.9. Ext4 is slow to
  create files after many deletions, but why that should cost today's client more than the baseline was not traced.
