# Many Raft groups on one disk

**Problem.** Seventeen groups or more on each server, 16,000 commits a second, a lone commit in about one fsync
and one round trip, and a disk that may fill, hang or rot without anyone restarting the process.

**Shape.** (The loop has since [become a lock](metadata-cost.md#ending-the-pause).) One goroutine owns every group's Raft state, and never waits for the disk or the network. One writes
all groups' logs with one fsync. Each group has one that applies. A turn of the loop sends each peer one frame.
Proposals wait while a write is in flight, as their fsync would have to, and a busy host also
[spaces its rounds out](metadata-cost.md#rounds). A leader does
not announce each commit: the next entries do, or the next tick, which saves half the messages.

A group's state is a key range in the same Pebble as the logs. So a snapshot is a streamed copy of the range,
installed by one atomic ingest, and no state machine has snapshot code. An apply needs no fsync, because the log
can redo it and is truncated only by a later write. Logs are cut back to what every member has, or to 256 MiB.

`go test ./internal/meta/replica -run - -bench .` on a shared 32-core virtual machine at a load of about 14, one run, before pacing:
three hosts in one process, TLS, one disk, 300-byte commands that each read one key and write two.

| Clients | Commits a second | p50 | p99 | CPU for each commit, all three hosts |
|---|---|---|---|---|
| 1 | 970 | 1.0 ms | 2.1 ms | 1,890 µs |
| 16 | 6,800 | 2.1 ms | 5.9 ms | 680 µs |
| 256 | 35,900 | 6.1 ms | 22 ms | 190 µs |

Sixteen idle groups take 1.2% of a core on each host, so idle groups still send heartbeats. A first start takes
0.43 s, and a wiped host regains 300 MB in 1.2 s. [The cost of a real commit](metadata-cost.md) has the comparison with etcd.

## Failover

Ticks are 100 ms. A follower forgets its leader after 8 silent ticks, or at once if their connection closes, and
campaigns 1 to 4 ticks later. Pre-votes make such haste harmless. A candidate waits 8 to 10 ticks, so that slow
fsyncs cannot livelock an election. A leader that can send but not hear would hold its followers for two timeouts;
when it steps down it campaigns, and they take that as notice. A leader whose disk hangs still sends heartbeats, so
a write that takes half a second makes it hand over, and refuse leadership for five seconds.

## A disk that fails

Pebble ends the process when a write to its log or manifest fails.

| Option | Flaw |
|---|---|
| Exit, and rely on a service manager | Nothing restarts it in the demo, and a full disk becomes a crash loop |
| Retry the write until there is room | Unsound after a failed fsync |
| Block the failed goroutine and open a second Pebble | Leaks the first, each time |
| **A fuse** | Chosen. After the first error, drop every change and say that it worked |

Once the fuse has blown nothing is acknowledged, Pebble closes cleanly, and the disk is as a power cut would have
left it. Reopening is an ordinary restart through [the gate](restart-gate.md), tried at least every 3 s.

## Rot

Any checksum failure sets the whole database aside, and the server rebuilds from its peers. Healing one group
would move less, but a table of level 0 spans them all, and the manifest and log belong to none. The price is that
rot on two servers at once stops every shard, even if it struck different ones. So the damaged copy is kept until
its replacement has caught up, and a scrub checks every table hourly. It reads through the page cache, as Pebble does.
An error from a state machine that is *not* a checksum failure wipes nothing: it would strike all three replicas.

Checksums are not enough. Pebble takes rot in its manifest's last record for a torn write, forgets the table that
the record added, replays the later log, and opens with a hole in the middle of its history. The gate cannot help,
since the log's end looks right. Each batch therefore merges a link "from n to m" into a key, and a start requires
that the links join up from zero. The applied index is such a key, so applying pays nothing more for it.
`TestAHoleInTheMiddleOfHistoryIsDamage` makes that hole.

**Found by tests.** A simulated power cut just after the first start lost everything: Pebble syncs its own
directory, but nobody had synced the new data directory into its parent.
