# Bulk work in the mount

## The problem

Unpacking 10,000 files of 4 KiB took four times as long as on [a file system that does nothing](mount-floor/memory.c), and five times until a colleague had read them. The aim is twice.
One goroutine answers the kernel, and does some 450 µs of bookkeeping for each file while the program waits. **Trimming took about a sixth off that. [The intake](intake.md) halves the program's own wait. No goal in seconds is met;** the untar, `cp -a` and the checkout take about twice the floor.

## The last table

    journal/mount-floor/bulk.py floor=./memory release=./older now=./vouch

Seconds, until the program returns / until four readers on the other device have read it all. Three runs in turn at `170a0e83`, on an otherwise idle 32-core EPYC whose memory had been touched first.
Each round ran the floor, the release and this build, in that order. The machine waited 1, 31 and 81 s for its host's processors in those, and 1, 60 and 12 s in the rounds of 100,000.

| 10,000 files | Floor | `290fff5c` | Now | Median over the floor's | Goal |
|---|---|---|---|---|---|
| Untar | 2.5, 2.3, 2.5 | 9.2/12.4, 8.0/11.4, 11.1/14.4 | 5.1/8.0, 5.2/8.3, 6.4/9.5 | 2.1 | 4/5 |
| `cp -a` | 2.7, 2.6, 2.9 | 9.8/12.8, 9.5/12.5, 10.9/13.5 | 5.8/8.9, 7.0/10.1, 4.9/8.5 | 2.2 | 4/5 |
| Go's sources, up to 10,000 | 2.0, 2.0, 2.1 | 7.9/13.3, 10.4/15.0, 13.3/18.9 | 5.2/9.1, 5.3/9.6, 6.0/10.1 | 2.6 | 4/5 |
| Eight at once | 1.0, 1.0, 1.2 | 9.6/12.6, 10.9/13.6, 12.5/15.1 | 4.7/8.1, 5.3/11.7, 4.7/7.9 | 4.6 | 1.4 |
| 100,000 | 23, 26, 25 | 121/138, in one run | 70/88, 88/108, 76/93 | 3.0 | 48, until read |
| `git checkout` of 2,000 | 0.45, 0.48, 0.60 | 1.8, 1.8, 2.4 | 1.05, 0.93, 1.01 | 2.1 | 0.9 |
| `rm -rf` | 0.63, 0.63, 0.62 | 4.8, 4.6, 7.6 | 3.3, 4.5, 3.8 | 6.1 | 0.6 |
| Read them cached | 0.63, 0.79, 0.70 | 1.9, 2.0, 2.4 | 2.0, 2.2, 1.9 | 2.8 | 1.0 |
| A lone save, median ms | 0.4, 0.3, 0.3 | **1.9/11.7, 1.4/10.0, 1.7/12.0** | 2.9/13.2, 3.2/14.0, 4.0/18.3 | | 8, until read |
| 1 GiB, after those | 0.5, 0.6, 0.7 | **1.2/2.3, 1.3/2.3, 2.1/3.1** | 1.1/2.5, 1.1/9.2, 1.5/10.2 | | Twice Syncthing's speed |

An idle device's threads woke 7.6 times a second, in one run; the goal is 20.

**Two rows are worse than the release.** A lone save's program waits 1 to 2 ms longer for its own three calls, which is about half of the difference; we did not find which call.
The gigabyte took 9 and 10 s in two runs, and `dd` no longer than before. So it was not only the first touch of memory, as we had inferred below. The cause is not known: this build always ran last, and only it has a vault.
On a shared machine it did not show, in two runs of 400 MiB after 4,000 files and one of 500 MiB after all of them.

The first version and the peers took turns only on a shared machine, at a load of about 550, so judge them by ratios. These are the median and the worst of three, by [peers.py](mount-floor/peers.py), until read elsewhere.

| 2,000 files | Now | `aa67dde` | Syncthing 2.0.15 | SeaweedFS 4.18 |
|---|---|---|---|---|
| Untar | 1.9, 2.4 | 3.0, 3.2 | 12.6, 13.7 | 10.1, 19.9 |
| `cp -a` | 1.8, 2.4 | 2.5, 3.0 | 18.6, 20.9 | 10.8, 19.1 |
| Go's sources | 3.4, 3.7 | **3.2,** 3.7 | 18.1, 21.5 | 14.2, 26.4 |
| Eight at once | 2.3, 2.4 | **2.2,** 2.5 | 17.2, 18.0 | 6.6, 9.5 |
| `git checkout` of 400 | 0.45, 0.56 | 0.51, 0.55 | 4.1, 4.7 | 2.3, 4.1 |
| `rm -rf` | 0.86, 0.91 | 0.85, 1.16 | 5.7, 8.4 | 1.8, 3.7 |
| A lone save, ms | 17, 19 | **9.7,** 10.5 | 55, 56 | **11,** 17 |
| 256 MiB | 3.5, 3.6 | 5.2, 5.9 | **3.3,** 4.2 | **3.0,** 4.2 |

### The two worse rows again

    journal/mount-floor/bulk.py --only lone,untar,untar8,cp,large novault=./vouch now=./vouch

Three runs in turn with the release, at `c726c680`, on another such machine that waited under 2 s for its host. The two new places changed their order in the second.

| Until read elsewhere | `290fff5c` | Now | Now, without the demo's vault |
|---|---|---|---|
| A lone save, median ms | 11.2, 10.5, 11.1 | 10.3, 10.8, 10.8 | 10.2, 11.3, 10.6 |
| Of which its program | 1.5, 1.5, 1.6 | 1.3, 1.6, 1.4 | 1.4, 1.6, 1.5 |
| Untar | 13.7, 11.9, 13.6 | 9.0, 8.7, 8.8 | 7.6, 9.4, 8.5 |
| Eight at once | 14.3, 12.9, 13.9 | 8.2, 8.7, 8.6 | 7.3, 9.5, 7.5 |
| `cp -a` | 14.0, 13.1, 13.9 | 8.8, 8.8, 8.7 | 8.0, 8.8, 7.9 |
| 1 GiB, after those | 2.3, 2.1, 2.2 | 2.4, 2.2, 2.2 | 2.0, **9.3,** 2.1 |

The lone save is level with the release, so its loss was probably the host's. **The gigabyte's stall of 7 s is not the vault's.** It has now shown in 3 of 9 runs of this round's builds, and in none of the release's 6.
All three came in a place that ran straight after another, and the release did that only behind the floor or a pause. So the machine's disk may be the cause, and so may the product. It was not traced.

### Why nothing more was changed

We looked again for a gain that gives up no safety, by `perf` and Go's execution trace on the shared machine, and took none. [The table below](#what-stands-in-the-way) still holds, and these add to it.

| Goal | Measurement | What could be had |
|---|---|---|
| `rm -rf` | In one run of 2.5 s, the kernel's requests waited 1.1 s for the core's lock. Queueing the earlier deletions and hearing them back held it about equally, for 28 and 27 µs a file. The call itself takes 72 µs, where the floor's whole answer takes 63 | Letting the queueing yield to programs: a tenth. An update is one transaction, and cannot yield |
| Eight writers | The intake's goroutine takes 234 µs a file, where the goal allows 140 in all. Its largest parts are recording, 28, the format's and secrets' checks, 17, and the sharing rule, 15 | Reading a small file once and not four times, and remembering that rule's verdict: a tenth, which is less than two runs differ by |
| `cp -a`, Go's sources | They are within a quarter of the untar's ratio to the floor, and pay its 3 to 4 s afterwards | As for the untar |
| 100,000 | The goal is 48 s, and the program alone takes 76. That is 760 µs a file against 520 at 10,000. We infer the sending: a copier's files wait 8 s at most, and then take the same lock | As for `rm -rf` |
| A lone save | Its program takes 3 of the 8 ms. [Fewer fsyncs](waits-for-the-disk.md#on-an-idle-machine) did not move it. The other 10 were not divided again | Not known |
| 1 GiB | `dd` takes 1.1 s, twice the floor, and the best run 1.3 more to be read. Syncthing was timed only on the shared machine, where the two were level | Not known |

## The table before

    journal/mount-floor/bulk.py floor=./memory now=./vouch release=./older

Seconds, until the program returns / until four readers on the other device have read it all. Three runs in turn at `0e806200`, on an otherwise idle 32-core EPYC whose host starved the first.

| 10,000 files | Floor | `aa67dde` | `290fff5c` | Now | Median over the floor's | Goal |
|---|---|---|---|---|---|---|
| Untar | 2.6, 2.9, 2.4 | 16.8/17.9, 18.5/19.8, 16.6/17.7 | 10.7/13.6, 10.9/13.9, 9.4/12.3 | 6.5/10.3, 5.1/8.1, 5.2/8.4 | 2.0 | 4/5 |
| Eight at once | 1.3, 1.1, 1.0 | 5.9/**7.1**, 6.1/**7.5**, 5.9/**7.0** | 10.8/13.6, 12.3/15.0, 8.5/11.7 | 6.3/10.3, 4.7/7.7, 5.3/8.5 | 4.7 | 1.4 |
| `git checkout` of 2,000 | 0.43, 0.51, 0.43 | | 2.1, 1.8, 1.5 | 1.15, 0.91, 0.92 | 2.1 | 0.9 |
| `rm -rf` | 0.68, 0.63, 0.42 | **2.2, 2.4, 1.9** | 5.8, 4.5, 4.4 | 3.7, 3.1, 2.9 | 4.9 | 0.6 |
| Read them cached | 0.78, 0.69, 0.61 | | 2.2, 2.2, 1.8 | 2.4, 1.9, 1.9 | 2.8 | 1.0 |
| 1 GiB, after those | 0.46, 0.72, 0.56 | | 5.6/7.7, 1.3/2.2, 1.2/2.2 | 1.3/4.0, 1.1/2.2, 1.2/2.3 | 2.2 | |
| A lone save, median ms | | | | 13.2, 14.2, 14.3 | | 8 |

| One run each | Floor | `290fff5c` | Now | Syncthing 2.0.15 | SeaweedFS 4.18 |
|---|---|---|---|---|---|
| Go's sources, up to 7,000 files | 1.6 | 6.6/10.9 | 4.4/8.2 | | |
| Untar of 1,500 | | | 0.8/1.5 | 0.1/5.8 | 7.0/7.8 |
| Eight at once | | | 0.7/1.3 | 0.0/7.0 | 1.2/2.0 |
| `rm -rf` of them | | | 0.3/0.7 | 0.0/2.5 | 1.3/1.4 |
| 700 MiB | | | 0.9/1.7 | 0.3/8.0 | 1.1/2.2 |

An idle device's threads woke 6.5 times a second; the goal is 20. `cp -a` and 100,000 files were not timed again.

**The release's `rm -rf` takes 4.1 to 5.8 s on this machine;** its 2.3 was another's. Beside it `de0ad409` took 5.0 to 5.5, about a sixth longer. **The slow gigabyte is not the small files' doing:** in both benchmarks
it was slow in the first round, for the release too, and then never again. We infer that it is the machine's first touch of its memory.

### Each change alone

5,000 files, three runs in turn. [The switches](bulk-work-switches.patch) are a patch.

| | Untar | Eight at once | `rm -rf` | Cached reads | |
|---|---|---|---|---|---|
| Floor | 1.1, 1.2, 1.1 | 0.5, 0.5, 0.6 | 0.2, 0.3, 0.2 | 0.3, 0.4, 0.3 | |
| `de0ad409` | 2.6, 2.9, 2.7 | 2.6, 2.5, 2.5 | 2.0, 2.1, 1.8 | 1.0, 1.0, 1.0 | |
| Trimmed | 2.6, 3.1, 2.6 | 2.5, 2.4, 2.2 | **1.6, 1.5, 1.5** | 1.1, 1.0, 0.9 | Kept |
| And raw system calls for requests | 3.1, 2.7, 2.7 | 2.5, 2.4, 2.4 | 1.7, 1.5, 1.5 | 1.1, 1.1, 1.0 | No gain |
| And a profile-guided build | 3.1, 3.1, 3.1 | 2.6, 2.2, 2.3 | 1.7, 1.6, 1.6 | 1.1, 1.0, 1.1 | No gain |
| And no bound on the intake's queue | 2.9, 2.8, 2.9 | **1.6, 1.7, 1.6** | 1.4, 1.6, 1.6 | 1.1, 1.1, 1.0 | Any other call would wait for seconds, and nothing arrives sooner |
| And deletions that wait for `rm`, and readers that sync 2,048 arrivals | 3.2, 2.8, 3.0 | 2.6, 2.3, 2.5 | **1.1, 1.2, 1.1** | 1.1, 1.0, 1.1 | It only moves the work, and the folder's other saves wait behind it. Nothing was read sooner |

The trimming was not timed part by part. A transaction's notes are written together and without reflection, an absent ignore file is looked up once, and a crowd of waiting changes wakes every 40 ms, not 5.
By `perf` on a busy machine it took the core from 310 to 248 µs a file, and a deletion from 302 to 223. A real tree also paid 40 µs a file at 5,000, growing with its square, to compare each file with every directory's queued op. That now takes a lookup.

### What stands in the way

Our wrong guess was that the core bounds the untar. It bounds only the eight writers.

| Goal | Measurement |
|---|---|
| Untar, checkout | With no bound on the queue the untar is no faster, so the answers themselves are the limit: 78 µs a file over nine requests, in logging each before it is answered and looking at the program. A floor that spins 5 µs before each answer takes 1.1 to 1.4 times as long, and 2 to 2.6 times at 15 µs. Twice the floor allows about 12 |
| Until read elsewhere | A copier's files stay until it ends, since it may yet bring ignore rules. Sending, storing and reading them then take 3 s, where the goal leaves 1 |
| Eight writers | One goroutine makes every call on the core, and that takes 470 µs a file there. The answers alone take 330, which is three times the floor |
| `rm -rf` | With sending put off it is still five times the floor. Each deletion is judged, recorded and noted before its answer, in 57 µs by `perf`. Queueing deletions in the intake would overlap only the floor's own share, and was not built |
| Cached reads | Each open records what its program has read before it is answered, in 26 µs by `perf`. Answering first would let a kill forget a reading, and so an overwrite through. A floor that is 15 µs late takes 1.3 to 1.8 times as long |

## With the intake

A pair is *until the program returns / until four readers on the other device have read it all*, in seconds.

These are three runs on an otherwise idle 32-core virtual machine, just before `06101d51`. The demo's vault was on, as it always is; older builds have none.
**The same run's `290fff5c`, `aa67dde` and floor were lost to a time limit in our script.** So their two columns are the earlier run's, below, on another machine of that kind.

| 10,000 files | Floor, earlier | `290fff5c`, earlier | Now | Goal |
|---|---|---|---|---|
| Untar | 2.5 | 9.8/12.7 | 4.8/7.6, 5.4/8.2, 5.5/8.5 | 4/5 |
| Go's source tree, from a `.tgz` | | | 9.2/14.2, 7.7/12.7, 7.5/12.6 | 4/5 |
| Eight at once | 1.1 | 10.4/13.9 | 5.0/9.2, 4.9/9.1, 5.0/7.9 | 1.4 |
| Into an ignored directory | | | 6.6, 6.0, 5.2 | |
| `git checkout` of 2,000 | | 1.9 | 1.1, 1.1, 1.0 | 0.9 |
| `rm -rf` | 0.6 | 4.7 | 4.5, 5.3, 4.8 | 0.6 |
| Read them cached | 0.7 | 1.9 | 1.9, 1.9, 1.9 | 1.0 |
| A lone save, median ms | | 14.8 | 9.6, 11.4, 10.7 | 8 |
| 1 GiB, straight after the 22,000 small files | | | 5.7/7.0, 5.3/6.6, 4.1/11.8 | |

The last row is far from [the 1.9 s](../docs/performance.md) of a fresh pair, and we have not found why. `vouch-sim bench` still gives that on the final build, so the cause is in what came just before.

Builds and peers took turns only on a shared machine, so judge these by their ratios. They are 3,000 files and 256 MiB, at `86c7a4e4`, as the median and the worst of three. The peers ran on loopback, with discovery, relays, reports and upgrades off.

| At a load of 60 to 115 | Untar | Eight at once | Source tree | 256 MiB |
|---|---|---|---|---|
| Floor | 0.26, 0.65 | 0.31, 0.65 | 1.7, 1.8 | |
| `290fff5c` | 3.3/4.6, 4.7/6.6 | 2.7/4.2, 3.2/4.5 | 5.2/6.8, 6.9/8.8 | 1.6/2.3, 1.6/2.9 |
| Now | 1.2/2.1, 1.6/2.8 | 1.1/2.3, 1.7/3.2 | 1.8/3.4, 3.0/5.3 | 1.0/1.7, 1.2/2.1 |
| **At a load of 20 to 50** | | | | |
| `aa67dde` | 2.4/2.7, 3.0/3.3 | **1.3/1.6,** 1.7/2.1 | | 0.6/2.3, 1.1/2.5 |
| Syncthing 2.0.15 | 0.1/11.1, 0.1/16.2 | 0.0/28.2, 0.0/28.2 | | 0.2/2.0, 0.3/2.6 |
| SeaweedFS 4.18 | 14.5/16.0, 14.9/16.4 | 1.8/3.2, 1.9/3.3 | | `dd` failed in our set-up |
| Now | 1.1/2.3, 1.4/2.3 | 1.1/2.1, 1.2/2.4 | | 0.3/1.1, 0.6/1.4 |

One run there of 100,000 files took 60/75 s, where the goal is 48. An idle device woke 14 and 21 times a second in two runs, mostly for the ends of other processes; the goal is 20.
All these figures are from before a fix that records a file once more if its mode or time was set.

**What stands in the way.** The core still spends about 280 µs on each file, and 230 more in the background, under one lock. The profile is flat: the kernel 49, allocation 37, records 34, the sharing rule 22, paths 22 and the index's checksums 17.
Deletions and cached reads do not pass through the intake, and are no faster. The cache of absent names is removed.

| Counts, guarded in `files/costs_test.go` | Before | Now | Aim |
|---|---|---|---|
| Records of a file that a program in a routine makes | 5 to 8 | At most 5, and 6 for `tar`, before that fix | 2 |
| Records of an arrival | 3 | 3 | 1 |
| Fsyncs of a lone arrival | 7 | 5: its mark is synced with it, and a round's own rows begin no round | 2 |

## Trimming, before the intake

Times are from a 32-core virtual machine that ran nothing else, though its host did: one build's runs differ by up to 45%. Each is a demo's two devices and servers on one ext4 disk, with the builds taking turns and every byte compared.

| 10,000 files, three runs | Floor | `290fff5c` | Trimmed | With a first intake | Goal |
|---|---|---|---|---|---|
| Untar | 2.5, 2.6, 2.5 | 9.8/12.7, 11.1/13.8, 9.7/12.6 | 7.7/10.5, 8.3/11.2, 11.1/13.6 | 4.6/7.3, 4.7/7.7, 4.9/8.1 | 4/5 |
| Eight at once | 1.2, 1.1, 1.1 | 10.4/13.9, 10.4/13.2, 12.0/15.2 | 8.8/11.8, 9.8/12.5, 10.7/13.4 | 4.5/9.4, 4.9/9.6, 5.6/10.4 | 1.4 |
| `git checkout` of 2,000 | | 1.8, 1.9, 2.1 | 1.7, 1.9, 2.0 | 1.0, 0.9, 1.0 | 0.9 |
| `rm -rf` | 0.6, 0.6, 0.6 | 4.0, 4.7, 5.0 | 4.6, 4.4, 5.2 | | 0.6 |
| Read them cached | 0.7, 0.8, 0.7 | 1.9, 1.9, 2.1 | 1.7, 2.0, 2.1 | | 1.0 |
| A lone save, median ms | | 11.1, 16.8, 14.8 | 10.3, 16.1, 12.2 | | 8 |

The goals were set where the floor's untar took 2.2 s. Not run: 100,000 files, a real source tree, 1 GiB, the first working version and the peers.

## Where the time goes

Processor time in µs for each file of the untar, by `perf`, in two runs of each build. This machine was at a load of about 200. **There the writer gained nothing but its reads of `/proc`,** and the trimmed build was the slower by the clock: 18 s against 16.

| Writing device | Before | After | | Receiving device | Before | After |
|---|---|---|---|---|---|---|
| *While the program waits:* ending the previous file | 187, 186 | 194, 200 | | Storing and recording arrivals | 117, 130 | 98, 109 |
| Create | 120, 134 | 118, 134 | | Serving the first read | 97, 116 | 102, 108 |
| Write | 88, 91 | 88, 85 | | Durability, links and tidying | 89, 96 | 73, 83 |
| Reading `/proc` | 62, 62 | 35, 34 | | Making bodies ahead | 23, 19 | 16, 15 |
| Other requests | 138, 150 | 163, 162 | | Replies and polling | 32, 40 | 34, 39 |
| Replies and polling | 224, 190 | 192, 180 | | Go's scheduler and collector | 102, 114 | 79, 87 |
| *Meanwhile:* waiting for `tar`'s end, and queueing | 122, 129 | 127, 134 | | | | |
| Durability, links, tidying and bodies | 104, 145 | 141, 161 | | | | |
| Sending, and hearing back | 87, 90 | 99, 98 | | | | |
| Go's scheduler and collector | 270, 264 | 295, 295 | | | | |
| **All** | 1,426, 1,468 | 1,477, 1,512 | | **All** | 476, 534 | 417, 459 |

The reader also waits for the core's lock: 100 µs a file in an untar, and 85 to 120 in `rm -rf`. The rest of the profile is flat.

After `tar` ends, the first file shows elsewhere in 0.2 s and the last in 2.0. That is the writer's lock again: queueing, sending and hearing back take 130 to 180 µs a file in turn. Reading them all takes 1.4 s more.

## Each change alone

5,000 files, in three rounds. Each figure is the build with all changes over the build without that one. "Export" is a program that writes the files and stays alive. Ratios within 0.1 of 1 are noise unless all three agree.

| Change | Measured by | Ratios | |
|---|---|---|---|
| A long burst's commits leave up to 50 ms apart, not 10 | Servers' processor time, export | 0.61, 0.62, 0.67 | Kept. Until readable: 0.86, 0.88, 0.95 |
| One read of `/proc` for each file | Untar, until it returns | 0.87, 0.88, 0.95 | Kept |
| An arrival is recorded with its bytes | Receiver's processor time, export; untar | 0.56, 0.64, 0.63; 0.77, 0.85, 0.77 | Kept |
| Absent names are remembered, a name's digits meet no regular expression, and notes omit empty fields | Untar, until it returns | 0.93, 1.02, 1.03 | **No gain shown,** and the cache has since gone. The profile had promised 30 µs |
| Reading up to 16 blocks ahead, not 4 | A cold read of 512 MiB | 0.88, 1.14, 1.16 | **Taken back.** It cost the reader a third more processor time. It was tried on loopback only, and with fills still one at a time |

### Commits in a burst

The first idea was a gap that grows with the burst. But a commit also ends short when the next file would not fit, so a backlog of files of 100 and 200 KiB would have waited 50 ms for each.
Now the gap grows only while each commit holds just the saves of the last gap. Commits of 2 MiB were not built: their updates lose their inline content.

### Looks at a program

Keeping each look for 2 ms is not safe. A writer can close, fail and have its file renamed within that time, and a shell becomes another program between its open and its write.
So a look serves only for a program that *is making a call*, and so is running, after sixteen calls in a row as the same image. Forks, shells and programs that may not be traced have no such *routine*.
The look at each close is fresh, and the release that follows it at once counts the program as busy, so every verdict on an end rests on a fresh look.

All of the Finished rule's stories are played again for a program in a routine. That found two mistakes at once: a handler that is set only for the write, and a fork's origin.

One thing is no longer seen. A program in a routine may make a new file its standard error, keep the first descriptor too, and give the file no log's name and no `O_APPEND`. If it is then killed, that file counts as unfinished and not as a log.

At first a look served for 2 ms and calls had to be 5 ms apart. Eight writers never came so close, so these are now 10 and 20.

### Arrivals

An update's whole files are stored before its transaction, which then runs the usual beginning and end of a download for each. So no rule is written twice, and a body that nothing takes is garbage.
Devices with a budget, with files on demand or with little room go the old way.

| Counts | Before | Trimmed | Aim |
|---|---|---|---|
| Times that an arrival's entry is written | 4 | 3: as it arrives, once durable, once tidied | 1 |
| A save's | 5 to 8 | The same | 2 |
| Fsyncs of a lone arrival that is read at once | 8 or 9 | 7 | 2 |

## Weighed, and not built

| Idea | Worth | What stands in the way |
|---|---|---|
| No record at the first write | 13 µs | Recovery goes by the writer's name and the kind of edit that it stores |
| No record on tidying | 12 to 18 µs on each device, in the background | The entry's naming its version is what saves a body from a journal that has rotted |
| Two fsyncs for an arrival | Nothing for the reader, whose five overlap but for the witness | Body, directory, journal, index and witness are five files. Two needs the bytes in the index's frame, and so a new format |
| Looking at a copier only for its latest file | 20 µs under the lock | Built and dropped: `vouch wait` sleeps until the last look, which went from 0.5 s to 2 |
| Notes written without `encoding/json` | 25 µs, and a ninth of all allocation | A second encoder for one format |
| Ending the previous file on another goroutine | [A tenth at most](device-speed.md#small-files) | Two thirds of it holds the lock |

Together these are under a tenth. `rm -rf` is the worst gap, at eight times the floor: 105 µs in the handler, as much again waiting for the lock, and a sync of the index for each commit.
