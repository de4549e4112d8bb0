# Figures of earlier builds

[Performance](../docs/performance.md) and [fleets](../docs/fleet.md) give the machines and methods.

## Build `f13e7734`

Three runs, taking turns with the last release, `b510e50f`. A result is the median of the runs' ratios to Syncthing's speed.

    vouch-sim bench pair many large untar --vouch NEW --vouch OLD --syncthing PATH --nothing PATH

| Work | Scenario | Vouch | The last release | Syncthing | Goal | Result |
|---|---|---|---|---|---|---|
| A lone 16 KiB save, 2 devices, p50 ms | `pair` | 10.9, 11.1, 9.2 | 10.7, 11.3, 9.7 | 12.2, 12.9, 10.0 | 2× | **Missed:** 1.1× |
| The same, p99 of 50, ms | `pair` | 18.5, 17.7, 13.8 | 17.2, 17.2, 12.4 | 59, 62, 60 | None | 3.5× |
| 1 GiB, from its first write until read elsewhere, s | `large` | 2.20, 1.87, 1.78 | 2.15, 1.93, 1.83 | 3.04, 2.73, 2.26 | 3× | **Missed:** 1.4× |
| Writing 10,000 files of 4 KiB, s | `many` | 18.3, 15.6, 12.0 | 22.2, 20.2, 15.7 | 0.51, 0.49, 0.42 | None | 10 times the floor's time |
| Until they are read elsewhere, s | `many` | 18.3, 15.6, 12.0 | 22.3, 20.2, 15.7 | 65.1, 63.8, 58.8 | 10× | **Missed:** 4.1× |
| Untar 10,000 files, s | `untar` | 14.6, 12.9, 7.8 | 36.3, 29.9, 27.0 | Cut off, 0.47, 0.51 | Twice the floor's time | **Missed:** 5.2 and 3.4 times |
| Until they are read elsewhere, s | `untar` | 17.6, 15.5, 11.7 | 38.5, 31.9, 28.9 | Cut off, 60.6, 60.8 | 10× | **Missed:** 3.9× and 5.2× |

The floor took 1.75, 1.56 and 1.36 s for `many`, and 2.45 and 2.33 s for `untar`. The bare disk took 0.27 to 0.42 s.
The host was busy in the first run, which reached its limit of 400 s during Syncthing's untar.
Lone saves' p99 was 0.5 to 1.4 ms slower than the last release's, and the writing device used 13 to 19% more processor time.

## Early builds of the sixth release

Three runs each, taking turns with `b510e50f` on one machine. The writer is a Go program that does not call fsync, so [its fate](../docs/programs.md#finished-saves) is looked at for every save.
The tables further down are of older builds, in which small saves were faster than in either of these.

    vouch-sim bench pair many mixed large --vouch PROGRAM

| Work | `b510e50f` | `b37c401b` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.7 / 15.9, 10.5 / 18.6, 10.5 / 14.8 | 10.1 / 15.2, 10.0 / 16.3, 10.2 / 12.5 |
| 10,000 files of 4 KiB, s | 15.8, 15.7, 15.3 | 12.5, 12.7, 12.2 |
| Mixed saves, p50 / p99 ms | 17.5 / 188, 17.7 / 164, 17.7 / 177 | 15.9 / 175, 15.8 / 174, 15.6 / 176 |
| The same, flat out, saves a second | 882, 1,047, 1,020 | 1,107, 1,049, 1,154 |
| 1 GiB, first write to readable, s | 4.36, 1.88, 1.78 | 1.93, 1.89, 1.65 |
| The machine's processor time for all of that, s | 396, 357, 365 | 299, 310, 288 |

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

## Features on a million files, in brief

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

## Finer cases

[The manual](../docs/guarantees.md) gives the rules. These are the cases that they came to at `5bf5791d`.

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

Metadata disks that are *rolled back* together look like good ones, so block servers and gateways are witnesses. Each keeps the newest commit that it has seen of every group, and shows it
before it uses a leader. A gateway sees its own commits at once, and the rest within about a second. Block servers store what they have seen every second. A disk from another cluster is refused.

If the servers do go back, as when the whole cluster is [restored](../docs/backup.md), each device finds that out when it next connects, by the id and time
of the last revision that it saw. It [sends its own lost work again](../docs/backup.md#what-devices-do). It copies to quarantine every other stored file whose revision the servers
now lack, and only then follows them. `vouch status` lists each, and `vouch quarantine restore` saves it again. The renames and deletions of an author who never returns are undone
without a word. Each folder records how far every restore or recovery kept its log, so neither expiry nor a wrong clock confuses what was lost with what is new.
