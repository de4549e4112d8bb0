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
