# What a message costs

## The problem

A gateway spent 357 µs on a delivery where nats-server spent 170, and all servers used 47 cores against a goal of 22. Ciphers and hashes were an eighth of
that. The rest looked like plumbing: a goroutine and a yield for each member, a timer for each connection, copies, and the collector.

## Method

The machine was shared, at a load of 25 to 240 on 32 cores, and the same build cost 213 to 270 µs from one minute to the next. So builds ran **at the same time**, on
the same seed: `peak.toml` with seed 11 for 20 s, at `--scale 0.03 --full 0 --gateway 1 --block 3`, with `GOMAXPROCS=4`. Two builds that hardly differed then agreed within 2%.
Latencies from these runs mean little. Each figure is one pair unless more are shown.

## Each change alone

| Change | Gateway, µs for each delivery | Elsewhere | |
|---|---|---|---|
| A frame is a list of parts, and every block is sent from where it lies | 239 to 234 | It was 35% of a fleet gateway's allocation | Kept |
| Shared writers, shared timer slots, and no `long.go` | 270 to 254; 245 to 237 | Nothing on block and metadata servers | Kept |
| 1 GiB of room for the collector | 230 to 225; 190 to 177 on a starved machine | Nothing on the other servers. 300 MiB more resident | Kept for gateways |
| Blocks of up to 1 MiB hashed on one thread | Not told from noise | The roofline's 0.19 against 0.32 ns a byte | Kept. Larger ones stay parallel, which [1 GiB needs](network-speed.md#1-gib-again-the-disk) |
| TLS is handed one record at a time | No change | An idle connection's two ends: 66 to 45 KiB | Kept |
| Handshakes take turns | | The slowest call while 3,000 arrive: 132, 132, 73 to 26, 19, 10 ms. They take 1.0 s, not 0.4 | Kept |
| One thread while that is enough | 239 to 217; 250 to 229; 237 to 198 | Metadata 13 to 22% less, block servers 6% | [A patch](message-cost-one-thread.patch) |
| All that was kept, with the day's other work up to `667c339` | 267 to 225 | | |

**The guess that plumbing was most of it was wrong, or rather it named the wrong plumbing.** A goroutine for each member costs about a microsecond. What costs is the
system call that follows, and waking a thread, at either end. Before and after, the gateway made 7,000 writes a second for 2,900 deliveries, and its threads slept 2,900 and 2,600 times.

## Writers

`Send` appends to the connection's outbox, and puts the connection in one line for the whole process. A writer takes it, encrypts up to 256 KiB into a borrowed
buffer, and offers that to the kernel in one call that cannot block. Only a full socket gets a goroutine. A second writer starts when a millisecond's work is waiting, and
one processor is always left for reading. This replaced four mechanisms: the yield before a write, the process's "crowded" flag, the hasty socket's held bytes, and the turns for long frames.

Small backlogs go before large ones, but get no more than half of the work while both wait. Letting a small frame pass a large one *within* a connection was planned and
dropped. An echo must stay behind everything, since it is the receiver's credit, and the kernel has usually taken the large frame already.

## Long frames

`long.go` slowed a frame over 1.5 MiB while its connection's round trip was 15 ms above its best. It was removed under load: 16 MiB to 120 members through one gateway's
capped link, on the bed, beside 60 small saves a second. Small saves around the large one:

| Link | With it: p50, p99, ms | Without | Packets dropped, with and without |
|---|---|---|---|
| 1.5 Gbit/s, full for 11 s | 71, 677 | 80, 663 | 6,366 and 17,382 |
| 2.5 Gbit/s, which the starved bed did not fill; two runs | 44, 268; 99, 406 | 47, 207; 58, 528 | Under 200 |

It saved drops, but not the small saves, so it was not missed. Neither column is good: a bound on large content in flight belongs to the gateway, which knows what it is sending.

## Idle connections

- **Timers.** Each connection had two, and each firing started a goroutine. Steps that are due in the same 10 ms now share one timer.
- **Beats** were as many as deliveries, and each is two packets with its acknowledgment. A beat now names its period, and the receiver's watchdog waits that long, so a gateway can
  beat slowly for a device that has another way to hear of its death. A call in flight, or `Doubt`, ends the wait at once. Earlier releases ignore the period.
- **Memory.** After one large upload a connection kept 37 KiB more for good. `crypto/tls` reads ahead into a `bytes.Buffer`, which doubles rather than move a partial record, and never
  shrinks. Ending each read at a record's end holds it to one record. That matters more now that [far connections are warmed](slow-start.md).

## Handshakes

The first fleet run with homes ended in a storm of them. Each is about 0.35 ms, and thousands at once fill the run queue that open connections wait in. Key exchanges now take
turns at a quarter of the processors, and one whose peer has hung up meanwhile is dropped unanswered. Resuming sessions would save the signatures, under half of the cost, and was not
tried: removal and rotation would have to hold for tickets too.

## One thread

While Go has a processor to spare it wakes a thread for each goroutine that becomes ready. `GOMAXPROCS=1` made every role 24 to 40% cheaper, more than all of the above, and tripled the
p99 on the busy machine. The patch uses one thread only while the process is under 70% busy and its timers are on time, and looks every 10 ms. The median save was 0.5 to 1.4 ms slower.

It was left out. It is one more feedback loop. Its first form, which looked only at processor time, took a starved server for an idle one. Libraries that size themselves at first use, as
`blockcodec`'s do, would keep one worker for good, which the patch does not yet mend. And the fleet's busier gateways spend only 6 to 9% in the scheduler, against 17% here.

## The distance to the roofline

`test/fanoutbench` plays one workload on both servers at once. On the busy machine, at 6% of peak: **nats-server 128 µs, the gateway 204. The goal of half is missed by a factor of three.** At 3% it was 134 and 216.
The floor was estimated at 50. A profile of the gateway at 3%:

| Share | |
|---|---|
| 28% | The kernel's side of writes, which on loopback includes waking the receiver. Two fifths of them are beats, since a lone gateway has no witness |
| 22% | Commits: checking, storing three copies and proposing. NATS does none of it |
| 17% | Reading, and publishing |
| 17% | The scheduler |
| 14% | Encrypting and copying |

Half of NATS's is less than the writes and the cipher alone. To go further: fewer packets, denser gateways, and the one-thread patch. Pooling the buffers of requests was not tried, because the
cache keeps their content; clearing them is 1 to 2%.
