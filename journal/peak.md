# Holding the peak on the reference fleet

Seven changes were built side by side, each with its own entry: [homes](homes.md), [delivery](delivery.md), [pipelined commits](pipelined-commits.md), [settling](settling.md),
[block servers](block-server-cost.md), [metadata](metadata-cost.md) and [messages](message-cost.md). This entry is what the fleet said about their sum. **No fleet run isolates one of them;** their own
entries have what each gained alone, on one loaded machine. Every row is a single run, of files up to 1 MiB, and the clusters differ.

| Build | Run | p50, ms | p99, ms | Server cores | Bytes ratio | Promise 4 |
|---|---|---|---|---|---|---|
| `29b33fe`, before | 60 s | 172 | 6,388 | 46.2 | 1.88 | Broken |
| The same, on another cluster | 60 s | 303 | 20,834 | 49.5 | 1.87 | Broken |
| `8b4500f`, first versions of all seven | 60 s | Collapsed | | | | No report |
| `fb9cccc`, a quarter of everything but metadata | 40 s | 100 | 2,784 | 10.3 | 1.26 | Kept |
| The same, with more room for the simulator's heap | 40 s | 67 | 2,709 | | 1.27 | Kept |
| `5e17188`, with the storm's fixes | 60 s | 64 | 965 | 31.1 | 1.35 | Kept |
| `572a936`, with the simulator's heap at one size | 120 s | 56 | 933 | 30.6 | 1.35 | Kept |

The second row was meant to be a new build. Its compile had failed, and the old binary was sent.

## The collapse

A metadata server stood aside for being 1.5 times slower, the control group fell silent for 3 s, and nine gateways each sent 9,000 devices away for that. With homes a move cost several
handshakes, and the storm never ended: 20,000 connections every 5 s. Three rules that were each sound on one machine made it together. A quarter of the fleet did not show it. The cures are in
homes.md (a shared trouble is no reason to move; moves are bounded) and in metadata's entries.

## Packets are the currency

A machine's tunnel is one thread. It was 76% busy on a gateway at 211 MB/s and 31,600 packets a second, so the 500 MB/s of large packets is not there for this traffic. With slower beats and fewer
echoes, a gateway has 19,400 packets a second and a machine of devices 8,400, from 16,400.

## The simulator was part of the tail

3,000 light devices share a heap. Its collections slowed them all at once, and a save waits for its last member.

| Heap | Result |
|---|---|
| Three times the live size | Median 100 ms on the quarter fleet |
| Ten times | 67 ms |
| Up to sixteen times, on the whole fleet | A p99 of 150 to 280 ms in each of the first 14 seconds, then 0.2 to 2.3 s. The heap grew with the history, from 3 to 8 GB, and the first touch of pages took 16% of a machine |
| **One size, touched beforehand** | Five minutes with the arrivals' median between 49 and 64 ms. Collections still take 0.5 to 1.8 s, every 17 s on the busiest machine |

This changed the instrument and not the product, so part of the gain over the first two rows is not the product's. A real device has a heap of its own.

## Five minutes do not fit

The whole of `peak.toml` ran level to its end, but some saves were never acknowledged and the run was stopped with no report. The block servers' disks were 98% full, so we take that to be the reserve
deferring folders. It was not confirmed. The next attempt needs 14 or more block servers, of fewer cores.

## Where the rest is

| Mean, ms | Floor | Now |
|---|---|---|
| Storing, as the gateway sees it | 1.4 | 10.4, of which 3.9 at the block server |
| The shard, likewise | 1.2 | 15.5, of which 9.2 in the metadata server |
| Median of a save | 21.6 | 56 |
| Server cores | 6.4 | 30.6 |

- **The busiest folder's full device** is 62% of the slowest 1%. It uses 0.9 of a core on a machine that is 80% busy, and in the run with failures its applications fell 23 s behind. That is the old core's cost.
- **Quiet folders have a p99 of 440 ms** even so. Single seconds reach 150 to 200. The others seem to follow 8 MiB files to folders of 50, and the simulator's collections; that was not traced.
- **At twice the peak** commits were acknowledged at 14,955 a second while device machines were 97% busy, so what was acknowledged was late. A window ignores a few slow devices by design, and
  `status` cannot yet name one, so the checker excuses none. Devices also made 51,000 new connections, and the fleet had not recovered 20 s later.
- **3,000 restarts** share their machines with the light devices, which is probably most of others' p99 of 6 s.
- **With 1,500-byte packets** the p99 went from 313 to 253 ms, but that of each class of size rose: up to 1 MiB, from 463 to 530. The run ended about when the warming did. Whether warming earns its 2 GB is open.
- Up to three saves in a run gave their application an error, before these changes too. They were not traced.

To try next: the [new core](new-core.md) in the busiest device; a slow device that says so, and takes no content while it is; large fetches spread over a device's connections; more gateways of fewer cores,
since each brings a tunnel; and stores that overlap the proposal's wait.

## The new core

It is not on main, which must never hold two. [new-core.patch](new-core.patch) is all of it, as commits for `git am` on `ff9acfc`, and [new-core.md](new-core.md) lists what remains.
