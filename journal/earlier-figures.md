# Figures of earlier builds

[Performance](../docs/performance.md) and [fleets](../docs/fleet.md) give the machines and methods.

## Other work beside Syncthing

Other work, with a figure for each run. The first four rows and Syncthing's `batch` are from another machine of the same kind, at `ab5b7c7`.

| Work | Arguments of `vouch-sim bench` | Vouch | Syncthing |
|---|---|---|---|
| 16 KiB save at a 20 ms round trip, p50 / slowest, ms | `pair --round-trip 20ms` | 27.0 / 31.3 | 42.6 / 84.1 |
| 1 GiB at a 20 ms round trip, s | `large --round-trip 20ms` | 2.05, 2.12, 2.12 | 2.72, 2.69, 2.92 |
| 600 KB save, p50 / slowest, ms | `pair --size 600KB` | 14.5 / 30.6 | 18.7 / 144 |
| 300 MB, s | `large --size 300MB` | 0.57, 0.51, 0.50 | 1.41, 1.00, 0.95 |
| 10,000 files, read only after the last write, s | `batch` | 5.46, 5.95, 5.39 | 62.7 |
| Mixed saves on 4 devices, 100 a second, p50 / p99 ms | `mixed` | 6.5 / 46, 6.8 / 41, 7.3 / 44 | 408 / 1,190 |
| The same, flat out, saves a second | `mixed` | 1,424, 1,492, 1,441 | 131 |

[The journal](network-speed.md) says where the time goes.

## Features on a million files

    go run ./test/featurebench -files 1000000

Seconds, as the range of three runs at `be2e66a`. A tenth of the files are in one wide directory. These are from a busy machine, with a load average of 58 to 118. [The journal](everyday-features.md) says where the time goes.

| Work | 10,000 files | 1,000,000 files |
|---|---|---|
| First sync, on demand | 0.14 to 0.24 | 9.8 to 15 |
| `status`, `doctor`, `conflicts`, `log --last 20` | 0.01 to 0.03 | 0.01 to 0.03 |
| Read a file on demand | 0.01 | 0.01 |
| Save or create in the wide directory, and wait | 0.01 to 0.03 | 0.01 to 0.04 |
| `ls` of it | 0.01 to 0.02 | 0.93 to 1.1 |
| `ls -l` after that | 0.01 | 0.34 to 0.44 |
| Rename it twice, and wait | 0.03 to 0.06 | 0.04 to 0.06 |
| `log`, `cat` or `restore` of a file | 0.01 to 0.07 | 0.01 to 0.06 |
| `log` of 1,000 files | 0.03 to 0.04 | 0.98 to 1.1 |
| `log` of the folder, which prints as it goes | 0.06 to 0.13 | 4.5 to 5.7 |
| Delete 1,000 files, and wait | 0.51 to 0.55 | 0.50 to 0.56 |
| Restore them | 0.09 to 0.19 | 0.18 to 0.28 |
| Rewind those changes | 0.02 to 0.05 | 0.03 to 0.04 |
| Change the ignore rules, and wait | 0.21 to 0.22 | 0.22 to 0.26 |
| `pin` the wide directory | 0.19 to 0.46 | 23 to 26 |
| `scrub` | 0.18 to 0.29 | 19 to 22 |
| `unpin` and `evict` it | 0.15 to 0.18 | 11 to 13 |
| `find` over the folder | 0.06 to 0.10 | 8.2 to 9.4 |

## Fleets of the third and fourth releases

The checker of `aaee897` asked only for news of a revision, its light devices had fewer limits, and their shared heap had less room.

`peak.toml`, cut to 120 s:

| | Goal | `572a936` | `aaee897`, two runs |
|---|---|---|---|
| Commits a second | 8,000 | 8,069 | 6,471; 6,967 |
| Save-to-last p50 | 45 ms | 56 ms | 447; 196 ms |
| **p99** | 250 ms | **933 ms** | 82; 38 s |
| p99 for 3, 12, 50 and 500 members | 250 ms; 400 ms for 500 | 1,116, 581, 871, 944 ms | 85, 79, 72, 36; 43, 7, 15, 6 s |
| Saves over 10 s | None | None; the slowest took 9.8 s | 125,354; 35,918 |
| Cores: gateways, block servers, metadata | 22 in all | 17.8, 8.0, 4.8 | 29, 16, 4.5; 26, 15, 4.2 |
| Bytes that gateways send, over those that devices receive | 1.45 | 1.35 | 1.9 |

`real-packets.toml` at `572a936`:

| Files | p50, ms | p99, ms | p99 at `aaee897` |
|---|---|---|---|
| All (the goal is a p99 of 120) | 42 | **253** | 313 |
| Up to 4 KiB | 35 | 99 | 59 |
| Up to 64 KiB | 40 | 116 | 105 |
| Up to 1 MiB | 79 | 530 | 463 |

## The sixth release against the fifth

Three runs each of `vouch-sim bench pair many mixed large`, taking turns on a 32-core AMD EPYC.

| Work | `b510e50f` | `b37c401b` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.7 / 15.9, 10.5 / 18.6, 10.5 / 14.8 | 10.1 / 15.2, 10.0 / 16.3, 10.2 / 12.5 |
| 10,000 files of 4 KiB, s | 15.8, 15.7, 15.3 | 12.5, 12.7, 12.2 |
| Mixed saves, p50 / p99 ms | 17.5 / 188, 17.7 / 164, 17.7 / 177 | 15.9 / 175, 15.8 / 174, 15.6 / 176 |
| The same, flat out, saves a second | 882, 1,047, 1,020 | 1,107, 1,049, 1,154 |
| 1 GiB, first write to readable, s | 4.36, 1.88, 1.78 | 1.93, 1.89, 1.65 |
| The machine's processor time for all of that, s | 396, 357, 365 | 299, 310, 288 |

## The seventh release against the sixth

Three runs each, taking turns with `5bf5791d` on one machine. The writer is a Go program that does not call fsync, so [its fate](../internal/device/programs/README.md#finished-saves) is looked at for every save.
The tables further down are of older builds, in which small saves were faster than in either of these.

    vouch-sim bench pair many large --vouch PROGRAM

| Work | `5bf5791d` | `f632743a` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.5 / 13.6, 11.7 / 16.6, 11.1 / 17.5 | 11.5 / 18.9, 9.5 / 14.1, 10.7 / 15.4 |
| 10,000 files of 4 KiB, s | 14.2, 14.7, 13.4 | 14.9, 13.5, 14.2 |
| 1 GiB, first write to readable, s | 5.54, 1.81, 1.63 | 1.93, 1.84, 1.66 |
| The machine's processor time for all of that, s | 176, 164, 137 | 165, 148, 167 |

The first 1 GiB run was also its machine's first large write.

A tenth of the peak, with its duration cut to 30 s, light devices, and the servers' data in memory:

    vouch-sim run workloads/peak.toml --dir DIR --scale 0.1 --full 0 --gateway 3 --block 3 --round-trip 20ms

| At 816 commits a second | `b510e50f` | `249b87c0` |
|---|---|---|
| Save to last member, p50 / p99 ms | 29 / 233, 28 / 76, 28 / 86 | 28 / 59, 28 / 55, 28 / 57 |
| The slowest, ms | 1,686, 837, 883 | 651, 585, 659 |
| Servers' cores | 5.0, 4.3, 4.5 | 4.9, 4.4, 4.6 |

## From one device to another

    vouch-sim bench pair team large edit many --vouch OLD --vouch NEW --syncthing PATH --runs 3

Three runs each, taking turns with `vouch` built at [the baseline](baseline.md), `aa67dde`, and with Syncthing 2.0.15 (conda-forge,
pure-Go SQLite) at its lowest delays. A result is the median of the three ratios to Syncthing.
The first two rows are from `021c6b1`, and the rest from `c5fd728` on another machine of the same kind. Both are builds of the third release.

| Work | Baseline | Vouch | Syncthing | Goal | Result |
|---|---|---|---|---|---|
| 16 KiB save, 2 devices, p50 ms | 6.4, 6.0, 5.9 | 5.5, 5.5, 5.6 | 10.5, 10.0, 10.7 | 2× | **Missed:** 1.9× |
| The same, slowest of 50, ms | 9.7, 8.6, 9.6 | 12.1, 11.0, 11.5 | 53, 59, 53 | | 4.6× |
| The same p50, just after 10,000 files came and went | 6.3, 6.0, 6.4 | 6.8, 7.0, 7.6 | 10.4, 10.2, 10.8 | | 1.5× |
| 16 KiB save, 20 devices, p99 ms | 14.7, 11.0, 12.0 | 12.5, 14.5, 13.4 | 134, 153, 168 | 4× | 11× |
| The same, p50 ms | 8.8, 8.6, 9.0 | 9.1, 9.5, 9.1 | 83, 89, 94 | | 9.4× |
| 1 GiB, first write to readable, s | 3.74, 3.49, 4.00 | 1.59, 1.62, 1.56 | 2.75, 2.70, 2.86 | 2× | **Missed:** 1.7× |
| 4 KiB edit in 1 GiB, p50 ms | 169, 152, 178 | 44, 47, 44 | 2,422, 2,430, 2,477 | 20× | 56× |
| The same, slowest of 5, ms | 190, 155, 193 | 48, 56, 62 | 2,463, 2,476, 2,584 | | 44× |
| Its busiest link, KiB | 33 in each | 33 in each | 1,107 in each | Under 64 | Met |
| 10,000 files of 4 KiB, s | 12.4, 11.6, 12.4 | 5.03, 5.57, 5.81 | 60.5, 61.0, 62.0 | 10× | 10.9× |

- Lone saves come 300 to 700 ms apart, which is Syncthing's fastest case: it rests for 250 ms after each change.
- The slowest of 50 lone saves is about 2 ms **slower** than at the baseline, and the median to 20 devices 0.1 to 0.9 ms. The cause is not known.
- The 1 GiB file takes 1.1 to 1.5 s to write into the mount, and the one disk gets five copies of it.
- The 10,000 files are read back while they are still being written, on both products. A Syncthing built with C SQLite may be
  much faster on many files.
- Time lone saves first, and touch 14 GiB of memory beforehand. After many deletions ext4 is slow to create a file for some
  minutes, and this machine's host maps memory slowly on first use.

[The journal](network-speed.md) says where the time goes, and has [other sizes, mixed saves and a 20 ms round trip](#other-work-beside-syncthing).

## In the mount

    go run ./test/mountbench -runs 1 -vouch BASELINE -vouch TODAY

The two programs are `./cmd/vouch` built at the baseline and at `ba8180e`, of the third release. Figures are milliseconds in each of three runs on Linux 6.18,
in which the four places take turns. The device syncs meanwhile, to servers on the same disk. A result is the median of the three ratios.
Ten GiB of memory were touched first, since this machine's host maps it slowly on first use.

| Work | Native | Tuned loopback | Baseline | Vouch | Goal | Result |
|---|---|---|---|---|---|---|
| Untar 10,000 files | 326, 334, 322 | 6,282, 5,759, 5,710 | 16,541, 17,629, 17,587 | 8,558, 8,382, 8,160 | 3× the loopback's speed | **Missed:** 0.70× |
| 64 MiB in 4 KiB writes | 90, 86, 112 | 852, 994, 918 | 1,084, 1,227, 1,219 | 1,142, 1,057, 998 | 3× the loopback's speed | **Missed:** 0.92× |
| Write 512 MiB | 232, 209, 202 | 645, 626, 587 | 1,191, 1,166, 1,106 | 774, 608, 533 | 70% of native | **Missed:** 34% |
| The same, with fsync | 361, 303, 271 | 742, 715, 651 | 1,230, 1,140, 1,131 | 900, 700, 724 | 70% of native | **Missed:** 40% |
| Read it cold | 145, 154, 150 | 509, 481, 458 | 648, 701, 655 | 275, 266, 263 | 70% of native | **Missed:** 57% |
| Read it cached, four times | 168, 187, 168 | 232, 254, 213 | 215, 216, 216 | 215, 228, 205 | 1.5× native time | 1.22× |
| Read 10,000 cached files | 152, 143, 177 | 1,719, 1,520, 1,348 | 1,017, 907, 788 | 938, 815, 859 | 1.5× native time | **Missed:** 5.70× |
| `git status` ten times | 207, 184, 178 | 315, 282, 299 | 197, 199, 177 | 193, 175, 186 | 1.5× native time | 0.95× |

The untar, large writes and cold reads are 1.4 to 2.6 times as fast as at the baseline. The rest differ from it by no more than the runs vary.
On this machine a file system that does nothing also misses the goals for the untar, small writes and cached small files.
The journal has [that floor](mount.md#a-second-look-at-the-floor), and [where the time goes](mount.md#a-fourth-look-streams-and-the-servers-next-door).

## Commands on a million files, in short

    go run ./test/featurebench -files 1000000

Seconds, as the range of three runs at `be2e66a`, of the second release, on a busy machine with a load of 58 to 118. A tenth of the files are in one wide directory.
The journal has [each command, also on 10,000 files](#features-on-a-million-files).

| Work | Seconds |
|---|---|
| First sync, on demand | 9.8 to 15 |
| `status`; a read, save, `log`, `cat` or `restore` of one file; renaming the wide directory | 0.01 to 0.06 |
| `ls` of the wide directory | 0.93 to 1.1 |
| `pin` of it | 23 to 26 |
| Delete 1,000 files, and wait | 0.50 to 0.56 |
| `log` of the folder | 4.5 to 5.7 |
| `find` over it | 8.2 to 9.4 |
| `scrub` | 19 to 22 |

## Costs

| Measure | Result | Goal | Command |
|---|---|---|---|
| Metadata CPU for each commit, over three servers, at 8,000 a second | 545 to 601 µs in three runs at a load of 10: 0.59, 0.64 and 0.71 of etcd 3.7.4's just before. The median commit took 5.3 to 7.0 ms, against etcd's 2.8 to 4.8 | etcd's median, at two thirds of its CPU. The median is **missed**, and the CPU in one run of three | `GOMAXPROCS=8 go run ./test/metabench cost --length 10s --rates 8000 --etcd PATH` |
| A device with 100,000 files, from a crash to a new save acknowledged | 0.32 s. If it had only just written them all: 0.77 s, at worst 0.97 | 1 s | `go test ./test/kernel -run '^$' -bench 'Restart$' -benchtime 5x` |
| Its idle memory, resident, with the shell that guards the mount | `vouch` read from the disk, as after a boot: 33 MiB, of which 27 are private. The package's client: 32. A `vouch` that was just built or copied, which the kernel maps 2 MiB at a time: 47 (27 private), and 57 (30) after recovering from that burst | 40 MiB. **Missed** by a `vouch` just built | The same |
| With all 100,000 still unsent, from a crash to the first read | 4.4 s, at worst 5.5. At `7991a0c` and a load of 55: 2.4 s, at worst 2.6 | 1 s. **Missed** | The same, with `-bench RestartUnsent` |
| The same device with a stale index, until it is current, and in sync | 0.63 s, and 0.94 s | | `go test ./test/kernel -run '^$' -bench Rebuild -benchtime 3x` |
| With no index | 5.6 s, and 15 s | | The same |
| Processor time to restart with a stale index and 2,000 files | 85 ms | | The same, with `-files 2000` |

The device's rows are from `c86aab7`, of the third release, on four cores that it shared with its servers and other work, on a machine at a load of 50 to 130.

## Other loads

| Workload | Goal | Result |
|---|---|---|
| `busy-folders.toml`: folders of 100 to 500, a burst, and 600 devices returning | p99 1 s | **Met:** 334 ms. Every promise kept |
| `failure-at-peak.toml`: a metadata server, a block server and a gateway killed in turn | The slowest save 2 s | **Missed:** 1.2, 7.8 and 23 s while each was down, as the busiest full device fell behind. In quiet folders 0.7, 1.3 and 0.9 s. Every promise kept |
| `power-cut-at-peak.toml`: 3,000 full devices return with old indexes | In sync in 6 s; others' p99 rises by half | **Missed:** half were in sync after 7.1 s, 99% after 8.9 s and the last after 24 s. Others' p99 was 6.0 s around it. Every promise kept |
| `burst.toml`: twice the peak for 30 s | None over 10 s; p99 1 s | **Missed:** 14,955 commits a second, p99 43 s, and 7% of saves over 10 s. **Promise 4 broke** for 88,000 deliveries. Nothing was lost or poisoned |

`overload.toml`, a slow server, `hot-folder.toml` and `large-file.toml` have not been run on this fleet. [The journal](fleet-cells.md) has older figures for the last two, from an easier layout.

## Ordinary packets

`real-packets.toml`: 2,400 devices (60 full) making 40 saves a second with the peak's mix of files, on 16 machines of 2 cores: 3 metadata servers, 3 block servers, 4 gateways and 6 for devices.
The network had 1,500-byte packets, a round trip of 20 ms and BBR.

Connections were being [warmed](../docs/protocol.md) for most of its 60 s. That was most of the 2.5 GB that devices received, and kept the gateways' machines 41% busy.

| Files | p50, ms | p99, ms |
|---|---|---|
| All (the goal is a p99 of 120) | 42 | **253** |
| Up to 4 KiB | 35 | 99 |
| Up to 64 KiB | 40 | 116 |
| Up to 1 MiB | 79 | 530 |

## A gateway beside NATS

    go run ./test/fanoutbench -scale 0.06 workloads/peak.toml

This plays 6% of peak over loopback, on one gateway and on nats-server 2.15.3 with TLS at the same time. NATS stores and checks nothing, so a gateway has more to do.
In one run on a busy machine, a delivery took **128 µs** of the gateway's processor time and 85 µs of NATS's. The goal is half of NATS's.

## Idle devices

    go test ./test/network -run '^$' -bench IdleDevices -benchtime 1x

This connects 10,000 light devices to one gateway, each following three folders, and divides the rise in the gateway's resident memory among them. The kernel's
socket memory is not counted. Three runs of `aaee897`, the third release, on four cores of an AMD EPYC virtual machine:

| For each device | Gateway's cost |
|---|---|
| Memory, 20 s after all have connected | 21.7 to 22.3 KiB |
| Memory, just after | 27.5 to 29.2 KiB |
| Processor time | 0.7 to 0.8 ms to connect, then 18 to 20 µs a second |

## Scale-out

**The goal of 3.2 times the throughput from four times the servers is missed:** they carry 2.4 times as much. Nothing was lost, poisoned or reordered at any size.
These runs did not check that content was readable within 10 s.

    sudo UNITS=1 test/scaleout/run ./vouch-sim 1 2 4
    sudo UNITS=4 test/scaleout/run ./vouch-sim 1       # The control

This plays `workloads/scale-out.toml`, 8 KiB saves in folders of three, on **one machine**: an otherwise idle 32-core AMD EPYC virtual machine. 1× is 3 metadata
servers, 3 block servers and 2 gateways. Each is held to half a core by a cgroup, and keeps its data in memory. The devices have
other cores and no delay to their gateways, and began 99% of their saves within 3 ms. The rate rises every 6 s, to 3,600 a second for each 1×; gateways are the limit.

| Servers | Best step in each of three runs, commits/s | Median, against 1× |
|---|---|---|
| 1× | 2,356; 3,052; 3,483 | |
| 2× | 3,553; 5,364; 4,836 | 1.6 |
| 4× | 6,972; 7,338; 8,497 | 2.4 |
| Control: four separate 1× clusters at once, summed | 10,231; 9,982; 12,270 | 3.4 |

The control shares nothing but the machine, so it shows what the machine alone costs. Against one of its clusters, 4× carried 2.7, 2.9 and 2.8
times as much, which **still misses the goal**. In the last two runs 1× was still rising at its last step, so its capacity may be higher. Offered about twice
its capacity, 4× fell to between 5,608 and 6,126.

## Offices

In [a site](../docs/deploy.md#sites), a large file crosses the link once, and a small one once for each member there. So a link needs, at 70% full:

    saves a second in the office's folders × (large bytes a save + small bytes a save × members there) ÷ 0.7

With a mean file of 1 MB, about 0.1 MB of it is small. Then 40 saves a second, for three members each, need 550 Mbit/s in, where 1,370 were needed without a site. The way out needs the office's own saves, once.
Each save a second, all day, adds 7.8 TB to 90 days of history, which is 33 TB of [block servers](#block-servers). A cache needs 86 GB for each day of that which it is to keep.

**These times are a model's,** which runs the real choice of sources over ideal links: 1 GiB to 500 members in four offices, from its first byte. Links are 1 Gbit/s, and a cache's is 10. One copy takes 9.1 s.

    go test ./internal/swarm -run NONE -bench . -benchtime 1x -timeout 1h

| Sources | Last member whose own link is sound | Copies over the busiest link |
|---|---|---|
| Neighbours | 11.9 s | 1.00 |
| A cache | 115 s | 1.00 |
| Both | 11.6 s | 1.00 |
| Neighbours, of which 5% lie, 10% vanish and 20% are slow | 17.1 s | 1.09 |
| Those, and a cache | 15.5 s | 1.00 |
| Neighbours that all return to the file at once | 19.6 s | 1.00 |

With 500 members, the whole product has run only with sizes and rates at a 32nd: `sudo vouch-sim run workloads/offices.toml --dir DIR`. Three runs of `249b87c0` on a quiet 32-core machine reached the last member in 23.3, 21.7 and 22.7 s,
for a goal of 12. Each office's link carried 38 to 47 MiB for the 32 MiB file. The p99 of all saves was 1.14, 1.06 and 1.12 s, for a goal of 150 ms. Every promise was kept.
`offices-poor-sources.toml` and `offices-many-files.toml` [break promise 4](neighbours.md#left).

## Stored data

### Metadata servers

#### Measured

`CGO_ENABLED=0 GOMAXPROCS=8 go run ./test/metabench data --length 30s` grows a server with 16 shards to each size, by
real commits. Every revision has a block of its own, and every file three revisions. The sizes then take turns, three times: 8,000
commits a second, spread evenly over all files; a kill and a restart; and the expiry of 100,000 revisions. It needs 23 GB and
about 25 minutes. `--keep DIR` saves the growing next time.

A commit makes 1.3 reads of tables at 1 million revisions, and 2.1 at 25 million, where the server holds 1.0 GiB.

**The table is from the third release, which made 5.9 reads at 25 million and paused between rounds. It has not been measured again.** At 100 million the median is at least twice that at 1 million, and the p99 three to five times,
or far more in the first round. A restart takes half as long again. The figures are from a 32-core AMD EPYC virtual machine that was
otherwise idle, except during the last round at 100 million. The histories had been grown two hours before, so the first round probably read them from the disk.

| Revisions | 1 million | 10 million | 100 million |
|---|---|---|---|
| Disk | 0.3 GB | 2.1 GB | 19.6 GB |
| Commits a second, of 8,000 offered: the lowest | 7,996 | 7,996 | 7,770 |
| Commit p50, ms | 11, 13, 12 | 13, 14, 13 | 831, 24, 27 |
| Commit p99, ms | 19, 22, 20 | 23, 28, 23 | 4,977, 66, 99 |
| CPU for each commit | 295 to 387 µs | 410 to 497 µs | 669 to 761 µs |
| Resident memory | 770 to 774 MiB | 812 to 837 MiB | 849 to 886 MiB |
| From `kill -9` until every shard commits | 1.7 to 2.5 s | 2.0 to 2.3 s | 2.7 to 3.3 s |
| Expire and list 100,000 blocks | 1.4 to 1.5 s | 1.8 to 2.3 s | 2.5 to 5.1 s |
| A collection with nothing due | 2 to 3 ms | 3 to 4 ms | 2 to 4 ms |

[Performance](#costs) compares the cost of a commit with etcd's.

#### Projected for 2 PB and 90 days

| Assumption | Amount |
|---|---|
| Current files | 2 billion |
| Replaced revisions: 30 million a day for 90 days | 2.7 billion |
| Disk for each revision and its first block, as measured at 100 million | 195 bytes |
| Further blocks of large files, at an estimated 80 bytes each | 0.5 billion |
| One copy of all metadata | 1.0 TB |

| Metadata servers | Shards | Data on each | Disk, with half again for compaction and moves | Commits applied a second on each, at peak | Cores busy at 700 µs each |
|---|---|---|---|---|---|
| 3 | 16 | 1.0 TB | 1.5 TB | 8,000 | 5.6 |
| 6 | 24 | 0.5 TB | 0.75 TB | 4,000 | 2.8 |
| 12 | 48 | 0.25 TB | 0.4 TB | 2,000 | 1.4 |

Even the last row puts 12 times the largest measured size on each server. The measured data fitted in the page cache and
this will not, so expect five to ten random reads for each commit, on its leader, and use NVMe. The server itself needs about 1 GiB, and 25 MB for each GB of data
up to 5 GiB in all; the rest of the memory is page cache. Past 170 GB on one server it does without most of its lookup filters, and
commits get dearer. So start with 12 servers of 8 cores and 16 GiB.
That holds for any commit: a move or a touch stores the file's list of blocks again, 8 MiB for 1 TiB, and what one commit writes past 32 MiB goes through a file in `raft.incoming`.
The number of shards is fixed when the cluster is created, and a shard is what
moves or is rebuilt: about 21 GB with 48 of them.

### Block servers

[Block servers](#block-servers-measured) has the measurements, up to 100 million blocks on one server. The largest
cluster behind them had four servers.

#### Projected for 2 PB and 90 days

| Assumption | Amount |
|---|---|
| Content, with its 90 days of history | 2 PB in 2 billion blocks |
| Three copies, each with a 64-byte header | 6 PB in 6 billion copies |
| Index for each copy, as measured at 100 million | 75 bytes |
| Disks kept this full, leaving room for garbage, unevenness and a dead server's blocks | 70% |

| Disk for each server | Servers | Copies on each | Index on each | Fullest server, over the mean | One round of the scrub |
|---|---|---|---|---|---|
| 100 TB | 86 | 70 million | 5.2 GB | About 10% | 24 days, so raise `scrub_per_second` |
| 40 TB | 215 | 28 million | 2.1 GB | About 20% | 10 days |
| 20 TB | 430 | 14 million | 1.0 GB | About 30% | 5 days |

Capacity decides the number, not the rate: 16,000 small blocks a second is 560 copies a second on each of 86
servers. A server needs about 0.5 GiB for itself and a byte for each block, up to 1.1 GiB more for blocks that wait for a slow disk, and
enough page cache for its index, or flash under it. Starting costs about 17 µs for each pack, which is 5 s for
70 TB with a warm cache.

#### Zones

With exactly three zones, each holds a copy of every block, so give them equal room. Saves stop when only one has any.
After a zone's loss, the other two restore all third copies only if they were under 63% full. Fuller ones stop at [their reserves](../internal/blocks/README.md#the-reserve), where
new saves are rationed, so bring the zone back or add room soon. Raise `replace_after` before a planned outage.

### Block servers, measured

`go run ./test/blockbench peak DIR PROGRAM` gives four servers of any `vouch` program the load of those in [the fleet](../docs/fleet.md), and prints the processor time for each store.

`go run ./test/blockbench cluster DIR`: four servers on one disk of an idle 32-core AMD EPYC virtual machine,
over loopback, with every byte checked. Median of three runs, and the worst, which for most rows was the first
run on a new machine.

| Work | Median | Worst |
|---|---|---|
| Put 16 KiB alone, p50 | 1.2 ms | 1.2 ms |
| The same with one server paused | 1.2 ms | 1.2 ms |
| Put 16 KiB, 128 at once | 19,300 a second | 10,000 a second |
| Get 16 KiB, 128 at once | 54,600 a second | 35,800 a second |
| Put 1 GiB | 1.02 s | 3.58 s |
| Get 1 GiB | 0.32 s | 0.75 s |
| Put 16 KiB beside a 1 GiB put, p50 and p99 | 1.5 and 43 ms | 1.6 and 45 ms |

`go run ./test/blockbench index DIR ENTRIES`: one store of 8-byte blocks, filled in order of hash and then given
a million more in random order. One run each, on a machine of the same kind that was busy with other work, so
small differences mean nothing. The index was in the page cache.

| Entries | 1 million | 10 million | 100 million |
|---|---|---|---|
| Put alone, p50 | 0.42 ms | 0.38 ms | 0.44 ms |
| Puts a second, 64 at once | 24,000 | 34,500 | 23,600 |
| Read an old block, p50 | 19 µs | 34 µs | 39 µs |
| Look up 1,000 changed blocks, as repair and collection do | 11 ms | 15 ms | 12 ms |
| Delete 1,000 blocks | 22 ms | 28 ms | 29 ms |
| Peak memory at work, and after a crash | 272, 147 MiB | 278, 320 MiB | 310, 405 MiB |
| Start after a clean stop | 0.02 s | 0.02 s | 0.17 s |
| Start after a crash, with about 60,000 puts to replay | 2.3 s | 2.7 s | 3.9 s |
| Index on disk, after filling | 97 MiB | 734 MiB | 7.0 GiB |

## When one server fails

Saves keep flowing, and the server catches up unaided when it returns, before it answers.

The table gives the slowest save around each fault, in seconds, from its close until the last reader had it. These loads are far below [the peak](../docs/fleet.md#peak).

| Fault | Metadata server | Block server | Gateway |
|---|---|---|---|
| **On separate machines** | | | |
| Power cut | 1.1 | 0.5 or less | 1.9 |
| Cut off | 1.2 | 0.5 or less | 2.8 |
| Deaf | 1.3 | | |
| Cut off from the gateways only: both ways, unheard, deaf | 0.6, 0.7, 0.7 | | |
| Cut off from the metadata servers only | | | 2.3 |
| Cut off from the block servers only | | | 1.9 |
| Paused | 1.2 | | |
| Power cut, and back with an empty disk | 1.0 | 0.5 or less | |
| **On one machine** | | | |
| Killed | 0.4 | 0.1 | 0.1 |
| Paused | 1.1 | 0.1 | 0.7 |
| Cut off one way: unheard, then deaf | 1.0, 2.2 | 0.2, 0.1 | 2.2, 0.7 |
| 100 ms added to each network read and write | 1.3 | 0.1 | 0.7 |
| 2 s added to each fsync | 0.5 | 0.1 | |
| Full disk | 0.1 | 0.1 | |
| Back with an old or rotten disk | 0.4 | 0.3 | |
| Drained and replaced | 0.7 | 0.1 | 0.1 |

**On separate machines** is one run of `workloads/soak.toml`, shortened to 330 s, [with servers run by hand](../workloads/README.md#many-machines):
3 metadata servers, 4 block servers and 2 gateways, each on a virtual machine of 3 or 4 cores, and 2,000 devices (40
full) 20 ms away. They made 166,000 saves while collection ran. Cuts lasted 8 s, and power cuts dropped unsynced writes.
Besides the faults above, the run cut the power of all metadata servers, and twice of every server at once, for 3 s.
The slowest save then took 6.3 s. The checker found nothing lost, poisoned, undelivered or out of order.

`test/faults/soak VOUCH_SIM DIR` plays the same kinds of fault on one machine, giving each server a network namespace and an
ext4 image that a power cut shuts down without a flush.

**On one machine** is one run of `go test ./test/faults -v`, with real processes and mounts at 160 saves a second, on
a heavily shared 32-core machine. The suite requires that saves flow while each fault lasts. Add `-slowest 3s` to make
it hold them to a time as well.

A server may also be cut off from only some of the others. Gateways then reach a metadata leader
[through its peers](../docs/protocol.md#reaching-a-metadata-leader), and one that has lost the block servers sends its devices elsewhere.
`go test ./test/network -run PartialCut -v` makes 18 such cuts, each both ways and each way alone.

## Backups

`go test ./test/backup -run Measure -v -files N`: files of 1 KiB in one folder, with all servers on one 32-core virtual machine that was overloaded with
other work. One run each, so the times are rough. Memory is the command's peak, and the test's own 70 MiB is the least that it can show.

| Files | 100,000 | 1,000,000 |
|---|---|---|
| First backup | 14 s, 127 MiB added, 74 MiB of memory | 90 s, 1.2 GiB added, 93 MiB of memory |
| Again, unchanged | 0.5 s, nothing added | 0.2 s, nothing added |
| After 100 new files | 1.4 s, 7.5 MiB added | 3.7 s, 17 MiB added |
| Pack files by then | 4 | 10 |
| `verify` | 6 s, 68 MiB of memory | 30 s, 137 MiB of memory |
| `drop` | 0.7 s, 68 MiB of memory | 1.9 s, 146 MiB of memory |
| `restore load` | 15 s, 96 MiB of memory | 72 s, 166 MiB of memory |

Nothing larger has been run. Memory is bounded by the caches of four open indexes, 128 MiB each, and about 100 bytes for each of their packs of 256 MiB.

The formats are drawn in `internal/backup/archive.go` and `internal/decisions/copy.go`. `test/backup` rehearses the steps above under load, and restores a specimen of each format.

## Bytes over a link

| Work | Over the link | With whole blocks |
|---|---|---|
| A random read of 64 KiB, on demand | 64 KiB, in a median of 1.3 to 1.9 ms | 4 MiB, in 14 to 25 ms |
| A video's first frame, for which ffmpeg reads 2.8 MiB | 5.1 MiB, or 15 if the client runs as root | 24 MiB |
| Frames of 256 KiB on demand, read in order 60 ms away | 170 a second | 15 |
| 2 KiB inserted near the start of 128 MiB | 7 KiB up, and 2 KiB down | All of it |
| A copy or a move to another folder | 80 bytes a block up, and nothing down | All of it |

These are from one busy machine with 32 cores, and freshly written files. To count the bytes, and check each of them:

    go test ./test/e2e -v -run 'AnInsertion|AMoveToAnother|ReadsOnDemand' -clip-mib 128

## Waiting behind other changes

| A 16 KiB save, from its close to another device | Takes |
|---|---|
| Alone | 10 to 14 ms |
| Just after a deletion | 30 to 60 ms if it was typed at a prompt; 410 ms if its program goes on |
| Just after a 1 GiB save, whose blocks went up as it was written | 30 to 160 ms |
| Just after a 256 MiB save, at `vouch limit --upload 20MiB` | 12 s |

These are the range of three runs in `vouch demo`, on a 32-core AMD EPYC that was busy.

## The brake

On trees of 2,000 files, with two devices on one machine, no healthy use of git, tar, rsync, make, gzip, sed or ImageMagick was stopped. Scrambling by openssl, shred, dd and scripts
harmed under 100 of a colleague's files, and deletion 400 at most. [The journal](brake.md#both-errors) has each program. It needs `imagemagick`, `gnupg` and `openssl`:

    go test ./test/brake -run BothErrors -files 2000 -v -timeout 1h

## Onboarding and rotation

On one busy 32-core Xeon, with the provider beside the cluster, SCIM added and grouped 40,000 people in 41 s, and each signed in and enrolled a device in 236 s more: `go test ./test/e2e -run '^$' -bench Onboarding -benchtime 40000x`, one run.

With 4,000 connected devices saving 150 times a second, all had moved in under 6 s, none reconnected and no save failed. That was `vouch-sim run` on one
busy 32-core machine, with the commands run against its kit. To crash rotations at random moments, and to rotate a released cluster:

    go test ./test/faults -run Rotat -rotations 20 -from /path/to/released/vouch
