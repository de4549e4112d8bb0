# Encrypting a block once, and what else a save costs

## The problem

The servers' processor time was to halve, and [local changes](tail-and-cost.md) had gained nothing. **It is still missed.** Encrypting once gains about 6% of a gateway on the peak's mix, and 30% on files of 1 MiB. It is [a patch](encrypting-once.patch), and not in the product.

Unless a figure says otherwise, builds ran at the same time on eight cores of a shared machine at a load of 140 to 330, on `peak.toml` with seed 11, for 15 or 20 s, with two files in each folder.
Roles that a change does not touch then agree within 2%.

## The count

Frames were counted at `--scale 0.05 --gateway 3 --block 3`, which is 400 commits a second. One run.

| For each commit | Writes | Of which | Threads put to sleep |
|---|---|---|---|
| Gateways | 32 | 17 updates or blocks ahead, 3.7 beats, 3.4 reports of silence, 2.8 stores, 1.3 echoes, 1.3 questions about lag, 1.2 replies, 1.6 to metadata, 0.5 between gateways | 13 |
| Block servers | 2.3 | 1.9 for replies, which share packets | 23 |
| Metadata | 7.1 | 4.9 for Raft, 1.9 for replies and events | 28 |

The reports of silence came from the machine's load. No hop can go: the two fsyncs are promise 1, and Raft already announces no commit by itself.
On the reference fleet a commit is 59 packets at gateways, 10 at block servers and 5.5 at metadata servers, with acknowledgments.

## The roofline

| Share of a role's samples, % | Gateway | Block server | Metadata |
|---|---|---|---|
| The kernel's sends, on a quiet machine | 26 | 5 | 8 |
| Looking for work and the runtime's monitor, on a quiet machine | 17 | 34 | 34 |
| The same on a busy one | 7 | 14 | 15 |
| zstd and BLAKE3, which are promise 3 | 5 | 29 | |
| AES and TLS's copies, before | 20 | 10 | |

Nothing else is over 8% in one place. A gateway's sends, its hashes and its one pass of AES are about 40% of its time, and half of NATS's is 35%. So that goal lies below the floor of kernel TCP.
What halves the cost is density, and not code: metadata takes 1,790 µs a commit at 240 a second, and 585 at 8,000.

## Encrypting once

A block goes through TLS about fourteen times. With the patch it is sealed once under a random key, the key goes inside each connection's TLS, and the records follow beside it, from where they lie.

| Gateway's µs a commit | Without | With |
|---|---|---|
| Peak's mix, sealed only where it was stored, and copied into each burst | 1,637; 1,877 | 1,575; 1,779 |
| And sent from where it lies | 1,748 | 1,655 |
| And sealed where it is relayed too, as in the patch | 1,602; 1,976; 1,892 | 1,529; 1,848; 1,784 |
| The same with `GOGC=300`, so that the heap has stopped growing | 1,938 | 1,786 |
| 1 MiB to 12 members | 15,361; 14,651 | 10,796; 10,233 |
| 8 MiB to 12 members | 133,103 | 108,276 |

In one run of `test/fanoutbench` it took 145 µs a delivery, and NATS 101. With 1 MiB, block servers and devices take 3 to 7% less, since they decrypt straight into place. We expected 15% on the mix. Two thirds of its deliveries are too small to seal, and the rest probably went into the kernel's copy, which now meets cold memory.

| Question | Chosen | Why not the other |
|---|---|---|
| How a frame knows that a part is sealed | The gateway names blocks that never change, and they are found by address for a second | Finding any large part by its address would send old bytes for a buffer that is used again |
| Between gateways | TLS | A member has the key, and a relayed block is cached unchecked |
| Blocks read back for a crowd | TLS | Members are at different places in a large file, so most would be sealed for one reader |
| A cipher with VAES | No | It means owning assembly. This uses Go's AES-GCM alone |

**Why it was taken out.** It is 3% of the servers' time at peak. That does not pay for a record layer of our own beside TLS, for state that is keyed by address, or for showing someone who taps two links that both carried the same block.

## Smaller changes

| Change | Result | |
|---|---|---|
| Shards' heartbeats and checks leave together | At 160 commits a second: gateways 2,185 to 2,064 µs, metadata 2,174 to 2,105, and 3% fewer packets there. One pair. We had expected a third | Kept |
| The brake stops reading a sample that cannot be text | It was 0.9% of a gateway. Not told from noise | Kept |
| Four, two or one thread for each server, on a quiet 32-core machine at a tenth of peak, one run each, with a first form of the patch | From 5,578 µs a commit to 5,138, 4,878 and 3,907. The p99 went from 55 ms to 52, 67 and 111 | No. Only one thread gains much, and it doubles the p99 |
| Timer slack, to calm the runtime's monitor | Block servers 5, 8 and 10% less with 0.25, 0.5 and 1 ms, and metadata 4, 3 and 8%. One run each. It works only without cgo, and its cost to a lone save was lost in the noise | [A patch](encrypting-once-timer-slack.patch) |

## Not built

| Idea | Why not |
|---|---|
| No beats on extra connections, and a gateway reports through another when its updates stall | A sixth of devices' packets, by arithmetic. But TCP shows no stall behind a proxy, so promise 4 would rest on the path |
| Raft's answers on the connection of their question, so that they carry TCP's acknowledgment | About a tenth of metadata's packets. The restart gate rests on one connection each way |
| Allowances between a folder's homes | The slowest home's members set save-to-last whoever waits for it |

## Four times the servers

`WORKLOAD=workloads/scale-out-skewed.toml test/scaleout/run vouch-sim 1 4`, once, on a quiet 32-core machine, with a first form of the patch. Four clusters' best steps were 1,824 to 2,086 commits a second.
One of four times the size made 6,158: **79%, against a goal of 90.** No promise was broken. Gateways were the limit in both. The larger fleet's busy folders have more members, which an earlier count put at 8.7 deliveries a commit against 6.0.
