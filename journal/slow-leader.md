# A metadata server that is slow or dead

**Problem.** Raft is content with a leader that answers within its lease. One on a capped link kept a third of the shards, and their commits queued for seconds. The goals were that one slow
server at most doubles the fleet's p99, and that a dead one costs a save under 2 s, with no needless elections on loaded machines.

`GOMAXPROCS=4 go run ./test/metabench faults --length 4s --dir /dev/shm`, at 8,000 commits a second, one run each, on 32 cores at a load of 60 to 95. So the first row is mostly the machine.

| ms | Before | After |
|---|---|---|
| No fault: p99 | 69, 112 | 15, 20 |
| Killed: the slowest commit | 459 | 232 |
| Restarted: the slowest | 783 | 71 |
| Silent: the slowest | 1,286 | 1,390; 1,089 in another run |
| Running a fifth of the time: p99 in the first 4 s, and the next | 230, 227 | 203, **20** |
| Sending at most 1 MiB/s: the same | 2,128, 2,261, and only 5,800 commits a second | 896, **22** |

A slow follower costs the others nothing that shows: those last figures are with the slow server still following every shard. On the one-machine bed at 3% of peak, with the first version of the rule, save-to-last's p99 was 213 ms with no fault.
With `--cores meta1=0.1` it was 254 ms, where it had been 506, and with `--mbit-out meta1=0.6` it was 621, where it had been 6,034. Those runs last 30 s, so the second that it takes to notice sets their p99.

## Who can tell

| Option | Flaw |
|---|---|
| A leader times its own commits | It cannot tell itself from a loaded cluster, or from a shard with large commits |
| Servers compare their commit times | The work differs, and an idle one has no figure |
| Probes on each tick | A cgroup that stops a process for 80 ms of each 100 lets its own probes through, and can lock step with a peer's |
| Gateways complain | [Rejected before](finding-leaders.md#a-leader-that-only-its-peers-can-reach) |
| **Peers compare it, as a follower, with their other follower** | Chosen. The same entries go to both at the same moment, so the comparison is controlled, and it covers processor, disk and link at once. It costs no message |

A server that two peers find late in most samples, for a second, hands over all its groups. It may keep up as a follower and not as a leader, so it stays aside for 30 s, then 4 minutes, then 10. Nothing is
tuned by feedback. A server is not judged while it follows no busy shard, nor by peers of an earlier release.

## The first version helped to sink the fleet

It called a follower late after 10 ms. That did not fire in a minute of 4% of peak, on one machine at a load of 40 to 80. On the fleet, with machines 75% busy and 1.5 times apart in speed, it fired in ordinary work. While one server stood aside, another
handed over too, probably by the older rule for a write of half a second, and all 17 groups were on the third. The control group then went unheard for 3 s, gateways sent their devices away, and the storm of handshakes never ended.

- **Late is now relative:** eight times what the majority took for that entry, and at least 25 ms. A loaded leader so finds nobody late, and takes too few samples to give a verdict.
- **A server stays aside only while two peers are judging it,** and so are leading with ease. Otherwise it steps back within a second.

The silence had a cause of its own. After a change of leader every gateway reads the heads of all its folders, each read on a goroutine, and a watch passes through the run queue several times. Behind 6,000 such reads, on two
threads, a watch took 1.3 to 2.4 s, of which 0.4 is its own wait. **Letting one read run for each processor** gave 0.7 to 1.0 s, and the reads ended sooner: 2.7 to 5.7 s against 3.7 to 7.2. Half of the processors, with a yield
after each read, was the first try. It made the reads four times slower on a loaded machine. Three smaller changes were reasoned and not measured: barriers no longer queue one by one for Raft's lock; large
control commands, such as a crowd's sightings, enter the log one at a time; and a watch that is retried answers at once.

## A dead leader

Followers campaigned after a random two to four ticks, and two that drew alike could split the vote and wait out a whole lease. The map now gives each group a deputy, which campaigns after two ticks, and the other follower after three to five.
Deputies alternate, so a lost server's groups are shared by both peers. The lease stays at 0.8 s: a shorter one would depose leaders on loaded machines, and a silent leader already costs under 1.5 s. The simulation passed 5,000 histories with deputies.
