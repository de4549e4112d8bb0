# What the slowest saves wait for

On [the reference fleet](fleet-with-admission.md#peak-again), `f13e7734` was worse than `b510e50f` in large folders and in the servers' cores. This reads that run's report, second by second. Each build ran once, on other machines.

## The tail

**Our guess was wrong that healthy gateways had been rested.** Their hosts were taking their processors.

| Machine | Time stolen, before and then | From | Rested at | Each second's p99 meanwhile | As its devices moved | Afterwards |
|---|---|---|---|---|---|---|
| node40 | 2%, 50 to 59% | 72 s | 85 s | 280 to 690 ms | 1.0 to 1.4 s, for 3 s | 120 to 200 ms |
| node43 | 6%, 32 to 53% | 207 s | 239 s | 130 to 940 ms | 1.3 to 4.9 s, for 8 s | 180 to 530 ms |

- Those eleven seconds are the only ones with a p99 over 1 s. They are 3.7% of the run, and so can set the p99 of folders with members everywhere.
- In the second move a machine of devices, usually 73% busy, reached 96% and fell seconds behind. It took only 200 handshakes, but 2,500 fetches. Whether the move tipped it, or a collection of its own heap, is not known.
- **Admission did not misfire.** It refused no commit, and 58 waited in its line, for 2.1 s in all.
- A mean store took 8.6 ms, and a proposal 18.2. The metadata machines were the busiest of any role, at 65%.

## Needless moves

A folder's homes were the top of one ranking, and members were dealt among them by position. So when a gateway left, every home below it shifted, and its members moved too. Now each home is drawn by itself.

| Homes that change for each that must, when one of 24 gateways leaves | 20 members | 50 | 90 |
|---|---|---|---|
| Before. The last two are by arithmetic | 1.41 | 2.5 | 4 |
| After, counted in 500 folders | 1.02 | 1.07 | 1.16 |

Relays stay at 0.36 a commit in the model of the peak, and the busiest gateway has 1.20 times the mean. **The gain in time was not measured.**
A folder with a home on every gateway is still dealt afresh. In a rolling upgrade, old and new gateways disagree on all homes but a folder's first, which costs relays.

| Not built | Why it might help | Why not yet |
|---|---|---|
| Keep the old home until the new one is connected | Members now scatter to their main gateways, and subscribe twice | It keeps them longer at a slow one, so it needs timing |
| A rested gateway advises faster | It has a 24th of the allowance, and the last devices left after 10 s | Those seconds had a normal p99, and the first round would be larger |
| Rest sooner | It took 13 and 32 s | A move has to be cheap first |

## The servers' cores

Of the rise from 25.7 to 30.3, 3.6 are the block servers', which went from twelve machines to 24. An fsync's cost is shared by half as many blocks. That the layout is the whole cause is an inference: the two builds have not run on the same one.

`perf` at `7583d978`, on `peak.toml` with `--scale 0.1 --full 0 --gateway 3 --block 3`, which loads those two roles nearly as the fleet does. One run, on eight cores of a shared machine.

| Role | µs a commit | Largest parts, in percent |
|---|---|---|
| Gateway | 1,556 | Socket writes 22, sealing 17, scheduler 10, collection 6, checking blocks 5, asking devices' lag 2 |
| Block | 938 | zstd 16, scheduler and monitor 16, write and fsync 14, receiving 13, BLAKE3 7, index 6 |
| Metadata | 1,434 | Applying 20, scheduler and monitor 18, the log and its fsync 15, allocation 7, the brake 5 |

Nothing stands out that [the last profile](tail-and-cost.md#where-the-time-goes) lacked, and its roofline holds: a gateway's writes and sealing alone are two fifths of it, where the goal of 13 cores leaves 43%. No cost was cut.

## A silent zone

`zone-loss.toml` at `--scale 0.04 --full 0`, with only two partitions of 7 s, at `7583d978`. One small save of 14,568 took over 3 s, and the next took 2.88.

That one, of 1 MiB, was due 1.5 s into the silence. It was committed in 72 ms and pushed in 32, and then one member **took 4.9 s to fetch it.** So we were wrong to look at how devices leave a gateway before a commit or an update. Why the fetch waited was not traced.
The whole workload at `--scale 0.015` had a slowest small save of 2.7 s. With the machine at a load of over 100, the first had 65 over 2.5 s, and a slowest of 5.5. The last two runs kept every promise, and the first had no save over 10 s.

Seen by reading, and not shown: an extra connection that falls silent just as `promote` picks it can have its doubt discarded, and is then kept until it ends.
