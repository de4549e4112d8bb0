# The intake: answer first, and call the core later

## The problem

A program waits about 450 µs for each small file's bookkeeping, and [trimming that](bulk-work.md) gains a sixth. The kernel's round trips take 250 more, in which the client does nothing. The two can overlap.

| Design | Untar, over `290fff5c` | For | Against |
|---|---|---|---|
| Import: build each entry directly, 32 to a transaction. An earlier prototype | 0.46 | Least work: one record, and one hold of the lock for many files | A second path through the rules. It lost 497 of 500 marks of doubt |
| **Replay: queue the calls, and make them on the core in order** | 0.47, 0.43, 0.51, before it had a log | The core is the only path | It saves no work. Eight writers are still bound by one core |
| Create at once, and put off the rest | Not built | No numbers to promise, and no name to lose | The reader then waits for the lock, as in [an earlier try](device-speed.md#small-files) |

**Replay is built,** in `files/intake`. [It halves the program's wait, and meets no goal](bulk-work.md#with-the-intake).

## How it works

The intake is a `vfs.FileSystem` in front of the core. It is also the core's view of the kernel, of processes and of the time.

1. **It answers only what it can foresee:** absences, new directories, and creates, appends, modes, times and closes of new files up to 128 KiB, by a program [in a routine](bulk-work.md#looks-at-a-program).
   The core first says that nothing would refuse a file there: rights, locks, depth, the queue, room, and no revision waiting. A program's first eight files go straight to the core. So do all those of a program against which the core has evidence that a restart would lose.
2. **Every other call waits for the queue,** which holds at most 384 calls and 2 MiB. So order is kept, and an fsync covers all that came before it. The core is not embedded, so a new call does not compile until it is given a place.
3. **Sync waits too.** The core already warns the kernel before a colleague's change, and the intake catches up and forgets its directories there.
4. **The core sees each program as it was,** with its pipeline and its ancestors, and at the time of the answer.
5. **Each call is a checksummed frame in `STATE/intake` before it is answered.** That log is not synced, and counts only within the boot that wrote it: a power cut is as if the program had been slower. It ends with the run, at 8 MiB, 4,096 names or 20 ms of quiet.
   It is not in shared memory, which a container's restart loses, and which would put people's bytes outside the state directory.
6. **A restart makes the calls that the core lacks.** A draft that the core had half made is dropped and made again. Each program's last file is held or marked, as one whose fate nobody saw. Beside a lost index or a damaged log, the files go to quarantine.
7. **A call that the core refuses late is treated like a kill.** The log is synced and kept, and `status` says so. After a full disk the files are made once there is room, and other saves wait for them. After a lost right or a reboot they go to quarantine.

## How it is tested

| Test | What it does |
|---|---|
| `TestTheIntakeChangesNoRevisionHoldOrMark` | Plays the same random programs, kills and colleagues' changes through both paths, and compares revisions, holds, marks and the tree |
| The campaign's fault "run cut short" | A kill or a power cut in a run. The campaign's clients all have the intake in front |
| `TestAKillOrPowerCutAfterEveryDiskOperationOfARun` | The same at each write, with the log's among them |
| `test/apps/runs_test.go` | Kills a real client under a real program, and cuts an archive |

Eleven defences were taken out in turn, and each failed a test. Trusting another boot's log fails only its own test, and not the campaign.

The default seeds of the differential test missed two faults, which 1,600 more found. Promised handles sorted after the core's own, so a marker could be judged before the held file that it followed. And a mode that was set after the close made a second revision.

The test leaves out three things. It ends a pipeline's producer only while a file is open, since between two files the outcome races a poll on either path. After a kill it compares neither modes nor the wording of "the device stopped".
One difference is known: whether an empty file is a program's standard error is asked late.

## Tried on real mounts

A model that had written none of it tried to break it, as root and as an ordinary user, at a load of 200 to 900. **Nothing was lost, and no half file left.**

| Tried, four times as each | Result |
|---|---|
| The client is killed in one program's run, or in three programs' | Every closed file is on the device. Each program's last is held, and the rest reach the colleague |
| The client is told to stop, and started again | The same |
| The program is killed | Its last file at most is held |
| A colleague makes the same 400 names at once, with `O_EXCL` | Each file that either closed is on both devices |
| A colleague renames the directory | Up to 25 creates get `ENOENT`, as on a disk. Every closed file arrives |
| A colleague adds an ignore file there | All arrive |
| `status`, `pause`, `scrub`, `resume` and `wait` in mid-run | All succeed, and all files arrive |
| A colleague removes the directory | It was never still empty, so this showed nothing |

Seven programs also made some 8,500 files with 44 kinds of odd call among them: reads, links, renames, mappings, locks, forks, threads, and names that are long, not UTF-8 or alike but for case.
Every answer and both trees equalled a plain disk's. A small one stays, as `TestRunsWithOddCallsGoAsOnADiskWhileAColleagueWrites`. [A second model](storms.md) tried full disks, lost rights and power cuts.

## Wrong guesses

| Guess | What happened |
|---|---|
| A program that keeps waiting for the queue gains nothing, so charge it for each wait | Eight writers always wait, and 3,215 of their 5,000 files went straight to the core. Now only the first file of a series is charged |
| Larger batches cost less | With 192 calls a program waited over 20 ms, and so fell out of its routine. A batch is 32 |
| Writing fewer records is the next gain | The records at durability and at tidying take 18 µs of about 500 |

## What is left

`rsync` renames each file, and a copy within the mount opens one for each that it makes, so neither gains. Nor does a program that the client may not trace, since it has no routine. Deletions could be queued too, in a directory that the program has just listed.
