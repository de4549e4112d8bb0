# What the corrections cost

The fixes in `bugs/` were timed together against `4751ec8`, three runs each in turn on an idle machine.

Single saves and large files are within the spread of the runs. Creating 10,000 small files went from 12.3 s to 15.8 s, all of it in the writer's own calls, and saves flat out fell by about a tenth.

No fix was timed alone, so the cause is a guess. The likeliest is [the rule for a program that found no file](bugs/095-creation-overwrites-arrival.md): the kernel no longer caches absent names, so each failed lookup reaches the client.

The same `4751ec8` made those files in 8.5 s on an earlier machine of the same kind, so only figures from one sitting can be compared.

An earlier comparison, of `eedd660` and `d7ddccb` with `aaee897`: a 16 KiB save 6.1 to 9.8 ms, the 10,000 files 5.9 to 8.5 s, mixed saves' p99 36 to 165 ms, and 1 GiB unchanged at 1.5 s.

## The fifth release

| Work | `4751ec8` | `8bde4afb` |
|---|---|---|
| 16 KiB save, 2 devices, p50 ms | 8.4, 10.2, 9.6 | 10.7, 11.3, 11.1 |
| 10,000 files of 4 KiB, s | 12.4, 12.3, 11.4 | 15.2, 15.3, 15.7 |
| Mixed saves, p50 / p99 ms | 11.4 / 172, 11.4 / 151, 11.8 / 164 | 18.2 / 164, 17.0 / 176, 16.4 / 158 |
| The same, flat out, saves a second | 998, 1,251, 1,141 | 989, 1,032, 1,041 |
| 1 GiB, first write to readable, s | 4.30, 1.63, 1.67 | 1.77, 1.74, 1.75 |

Creating many small files takes 24% longer, the median mixed save 49% longer, and all four use 13% more processor time. The first 1 GiB run was also its machine's first large write.

## Marks, the format check and zones

The table below has their cost together. None was timed alone. An earlier sitting, of `d31f5b23`, agreed:
the 10,000 files took 15.6, 17.2 and 15.8 s, against the release's 14.8, 15.5 and 15.2. The benchmark's content is random, so it does not show what checking a known format costs.

A client that may use the process connector now hears every fork on its machine. Idle beside a test run, one woke 2,562 times a second and used 42 ms of each, while the release woke 16 times. [That was fixed](idle-client.md).

By `vouch-sim bench pair many mixed large`, three runs each in turn, on a quiet machine:

| Work | `b510e50f` | `178e166e` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.9 / 14.9, 11.1 / 15.1, 10.9 / 14.0 | 10.7 / 15.8, 11.3 / 19.6, 11.4 / 15.6 |
| 10,000 files of 4 KiB, s | 16.5, 15.9, 16.1 | 15.9, 16.7, 17.6 |
| Mixed saves, p50 / p99 ms | 18.3 / 164, 18.3 / 174, 20.2 / 419 | 16.8 / 184, 16.9 / 169, 17.6 / 157 |
| The same, flat out, saves a second | 866, 1,016, 1,010 | 1,000, 1,011, 931 |
| 1 GiB, first write to readable, s | 4.50, 1.65, 1.84 | 1.64, 1.68, 1.88 |

A lone save and many small files take 3 to 4% longer, and processor time is the same. The first 1 GiB run was also its machine's first large write,
and the host was short of processors in the release's third run.

## Gates, stored evidence and recorded moves

By `vouch-sim bench pair many large`, three runs each in turn, on a quiet machine. No fix was timed alone.

| Work | `5bf5791d` | `445df264` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.8 / 16.0, 10.8 / 15.3, 11.0 / 14.9 | 11.5 / 15.2, 10.8 / 16.9, 11.4 / 16.6 |
| 10,000 files of 4 KiB, s | 13.9, 12.7, 13.1 | 14.5, 13.6, 14.0 |
| 1 GiB, first write to readable, s | 5.45, 1.75, 1.73 | 1.73, 1.67, 1.66 |

By the medians a lone save takes 6% longer, many small files 7% longer, and all use 3% more processor time. The first 1 GiB run was also its machine's first large write.

A later sitting, with the fixes of restores, busy files, room and the audit as well, found no further cost:

| Work | `5bf5791d` | `740625aa` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.4 / 14.0, 10.0 / 16.7, 10.5 / 18.3 | 10.6 / 14.3, 10.8 / 15.0, 10.6 / 15.9 |
| 10,000 files of 4 KiB, s | 12.6, 12.6, 12.8 | 13.5, 14.0, 13.4 |
| 1 GiB, first write to readable, s | 5.33, 3.71, 1.61 | 1.53, 1.72, 1.61 |

A last sitting agreed, with sealed notes, places for writers and the dating of waiting commits:

| Work | `5bf5791d` | `fd047ebe` |
|---|---|---|
| 16 KiB save, 2 devices, p50 / p99 ms | 9.5 / 14.0, 10.2 / 13.6, 10.6 / 15.4 | 11.0 / 16.6, 10.8 / 15.9, 10.9 / 15.5 |
| 10,000 files of 4 KiB, s | 13.2, 13.6, 13.2 | 13.9, 13.6, 13.8 |
| 1 GiB, first write to readable, s | 6.78, 1.77, 1.63 | 1.74, 1.74, 1.79 |

That is 7% for a lone save and 4% for many small files. It does not show what a busy renderer's new picture now waits, which is up to 250 ms.
