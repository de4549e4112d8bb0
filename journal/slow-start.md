# Slow start

## The problem

With 1,500-byte packets and a round trip of 20 ms, `real-packets.toml` had a p99 of 313 ms against a goal of 120. The p99 save is a file of 512 KiB. A connection that has carried only
small frames may have ten to twenty packets in flight, and doubles that each round trip, once on the way up and again on the way to each member.

## What a window is worth

One bare TCP connection on the bed, at a round trip of 200 ms so that a busy machine adds nothing. It sends the padding, idles for 12 s with a beat every 1.1 (2 s in the last two rows), and then sends a file.
Figures are round trips beyond the unavoidable half.

| Congestion control | Padding first, KiB | Window then, packets | 128 KiB | 512 KiB | 1 MiB |
|---|---|---|---|---|---|
| CUBIC | None | 10 | 3.2 | 5.2 | 6.2 |
| CUBIC | 256 | 10 | 3.2 | 5.2 | 6.2 |
| BBR | None | 18 | 2.8 | 4.8 | 5.7 |
| BBR | 64 | 69 | 1.3 | 3.1 | 4.0 |
| BBR | 128 | 114 | 0.7 | 2.3 | 3.3 |
| BBR | 256 | 205 | 0.4 | 1.6 | 2.5 |
| BBR | 384 | 295 | 0.2 | 1.2 | 2.0 |
| BBR | 512 | 386 | 0.2 | 0.7 | 1.7 |
| BBR | 16, 32, 64, 128 | 153 | | 2.0 | 2.8 |
| BBR | 16, 64, 256 | 226 | | 1.5 | 2.3 |

The goal allows about two each way. CUBIC forgets its window when idle, and BBR does not.

## Options

| Option | Verdict |
|---|---|
| A larger first window | Linux has no socket option for it, only a route's `initcwnd` or BPF. Left to operators |
| Several connections for one save | Four would save two round trips of five, at four times the connections |
| Passing a block on while it arrives | It overlaps the two slow starts, which leaves about 130 ms. Members would get content that is neither checked nor committed. Not built |
| Hundreds of one-byte packets, since Linux counts its window in packets | Cheap in bytes, but it deceives congestion control about what the path has carried. Not built |
| **Real padding, once, under BBR** | Chosen |

## The design

The gateway asks for BBR on a connection that is at least 5 ms away and has small packets, and so does the device. Three rounds of padding follow, both ways at once: 16, 64 and 384 KiB, once in a
connection's life. An end that cannot have BBR, or whose window real traffic has opened, sends none.

It cannot flood. A gateway starts 60 a second, the busiest first, which is 30 MB/s. A round that is late ends that try, so a slow link gets 16 KiB, and each late one delays the next start by 100 ms.
All of the studio's 230,000 connections would take 109 GB each way, or 40 s of the peak's deliveries, spread over under three minutes on 24 gateways. The reference fleet's large packets need none.

Sixteen at a time in lockstep was written first. It would have BBR measure a sixteenth of any shared link and keep that, so starts are now spaced.

## Results

`real-packets.toml` on the bed, with light devices only and 4 files in each folder. Latencies are for files up to 1 MiB. The machine was too busy for 20 ms, so time was slowed five times: a round trip of 100 ms, 8 saves a
second for 300 s, and the warm-up's own times likewise. Three builds ran at once, one run each, with homes, and so about 4,500 connections. In round trips, the goal is about 5.4, and 12 ms of work.

| Last round | p50 | p99 | Seconds with a save over 5.4, in each sixth of the run | Bytes that gateways sent |
|---|---|---|---|---|
| No padding | 1.3 | 11.7 | 28, 27, 23, 23, 24, 18 | 1.1 GB |
| 256 KiB | 1.2 | 8.9 | 19, 14, 10, 11, 4, 5 | 2.5 GB |
| **384 KiB** | 1.2 | **7.3** | 16, 10, 6, 3, 0, 1 | 3.0 GB |

A sixth has about 410 saves. So the goal holds once connections are warm, and **is missed over the whole run**, at about 160 ms: the workload begins as its devices connect, which a studio's day rarely does.
Warming faster would meet it, and was not done, since that is the flood to be avoided. The padding also flatters the ratio of bytes sent to bytes received in a short run with small packets.

At the real 20 ms, with a last round of 256 KiB and at a load of 60, the p50 was 30 ms and the p99 174. The bed passed 9% of the devices' packets on late. No run was made on separate machines.

## What failed

- **BBR slowed to four packets just when it was being warmed.** Every 10 s it wants a fresh least round trip, and takes one by nearly stopping for 200 ms, unless the first acknowledgment after a pause gives it one.
  An acknowledgment of one short packet does not count, as it may have been delayed. So a small question sent ahead of the padding, or the device's small answer ahead of its own, set it off. It showed as
  rounds that were late only on connections over 10 s old: 1,564 of 4,357 second rounds, and 358 of 4,532 once each end's padding led. A save that closely follows a small frame can still meet it.
- The limits for lateness first came from the table above. At 20 ms a first round takes two round trips, not 1.2, and 40% were judged late.
