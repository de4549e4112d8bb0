# Learning that a write has finished

## The problem

The first client published every draft unless `/proc/TID/stat`, read during FLUSH, showed a signal in the exit code.
Scripts with ordinary programs found seven ways round that one look, and one way in which it did harm:

| Writer | Why it was published |
|---|---|
| Not dumpable, or with a capability that the client lacks | `/proc` prints 0 for the code |
| Mapped the file and closed the descriptor | No FLUSH at its death, and it was reaped before RELEASE about a third of the time |
| Used io_uring | The last thread was a kernel worker, whose own code is 0 |
| In another pid namespace, or under `hidepid` | No line to read, which counted as clean |
| Died while the client had no descriptor left | The same |
| Ctrl-C in Python, a handler that exits 143 | It closed the file alive, or there was no signal in the code |
| `cp`, after our own `EIO` | The same |
| A pool's idle worker, ended by its parent | The opposite: a whole output went to quarantine, and the device was called sick |

Most of these are one mistake: what could not be seen counted as good news.

## What the kernel will tell

From experiments on Linux 7.3, from `do_task_stat`, `do_exit` and `complete_signal` in older trees, and from the pidfs patches and their reviews.
The versions in the first table are from that reading and from memory, not from a bisection.

| Source | Since | Gives | Needs |
|---|---|---|---|
| `stat`, exit code | | The status, from the start of the exit until reaping. `/proc/PID/stat` has the group's, `task/TID/stat` the thread's | The right to trace. Otherwise it prints 0 |
| `stat`: flags, state, handlers, times; `status`: pending signals | | Exiting, `PF_SIGNALED`, forked without exec | Only that `hidepid` is off |
| `readlink /proc/PID/exe` | | Whether that 0 is real: `EACCES` if hidden, `ENOENT` for a zombie that we may trace | No descriptor |
| `pidfd_open`, signal 0 through it | 5.3 | That an id still means the same process. 7.5 µs to open and close, from Python | Nothing |
| `process_mrelease` | 5.15 | `EINVAL` for a live process, `ESRCH` once its memory is gone, which precedes the FLUSH of an exit | Nothing, so it works under `hidepid` |
| A pidfd's inode number; `PIDFD_THREAD` | 6.9 | An identity that survives our restart; a pidfd for a thread | Nothing |
| `PIDFD_GET_INFO` | 6.13 | A thread's process, and its parent | Nothing |
| `PIDFD_INFO_EXIT` | 6.15 | The status, for good | A pidfd opened beforehand |

**`PIDFD_INFO_EXIT` is filled in only when the parent reaps.** We had hoped to ask it during FLUSH. For a zombie the ioctl
succeeds without that bit, and a parent that never waits never sets it. The program cannot be reaped while its FLUSH is unanswered,
so the verdict has to come after the answer. `/proc` knows until the reaping and the pidfd from then on, so the two are read in that order.

What stays readable of a hidden zombie, measured for each way to end:

| End | First thread has `PF_SIGNALED` | `ShdPnd` |
|---|---|---|
| `exit` from the first thread, any code | no | empty |
| `kill` with `SIGKILL` or `SIGTERM` | yes | that signal |
| `raise`, `abort`, in any thread | yes | empty |
| `exit` from another thread | yes | empty |

We had dismissed `PF_SIGNALED` because a clean exit sets it on the other threads. But its *absence* is positive evidence, and a signal from outside
is never dequeued. The last two rows look alike. One more fact parts some of them: a signal can only kill if it has no handler at that
moment, and `abort` and Go both remove theirs first. So a zombie that still catches every signal of a crash has exited. That covers Go.
A JVM does not catch `SIGABRT`, so hidden `System.exit` with the file open is held before 6.15.

Reading `stat` during the FLUSH of a close-on-exec did not deadlock with the exec.

**The process connector** announces every thread's exit with its status, to any user since 6.6. We first left it out, but Debian 13 and Ubuntu 24.04 run 6.12 and 6.8,
so for most desktops Ctrl-C still published. It is used only where pidfds forget. It speaks of the whole machine in the first pid namespace's ids, so a client in
another does not listen, and it announces a moment *after* the parent is woken, so a reaped program with no status stays provisional for 50 ms. The first form read the socket
only when it looked at a program, to cost an idle client nothing. One pipeline in three runs was then missed on a machine that was compiling. That may have been a full socket
or a race in the test, which let the producer die before the pipeline was laid; we removed both.

Not used: **ptrace, eBPF and taskstats** need rights.

### On real old kernels

The tests imitate old pidfds with a seccomp filter. To check that, a lone client ran under emulation on Debian's 6.1 and 6.12, with a small
C writer: 22 ways to end, three times each, visible and hidden. The two kernels agreed, and all went as on 7.3 but these:

| Writer | Result | Why |
|---|---|---|
| Maps, closes, stores, and exits at once, with or without unmapping | Held, nearly always | It is reaped before its pages arrive, just like one that was killed |
| Maps, stores, closes, and is killed at once with nothing more stored | Mostly published | It looks like unmap, close, exit |
| Hidden, exits from a second thread | Held | See above. `gofmt` synced |
| Hidden, exits 143 | Published | The code cannot be had |

The full test with a cluster was too slow there: it timed out on a busy host.

## The design

A handle has a history: who opened it, who wrote, who closed and in what state. Descriptors are shared by handle, so that is the unit of a job.
Each program in it is watched through a pidfd, shared by all its files and dropped once its status is final.

**The wait is a late release.** We first meant to give a draft a waiting state. Every rename, reopen and arrival would have had to know of it.
Instead the handle stays open a little longer, which they all understand. Calls that must find the save sealed end the wait first.
One goroutine polls for all of them, at intervals from 0.3 ms, because two of its conditions (asleep, processor time) have no event.

**Errors are noted in one place,** where the loop answers the kernel, by process. Which call failed does not matter.

**Spare descriptors.** The table keeps eight and gives up its caches after those. If that is not enough the answer is "unknown".

## Where we drew lines

| Looks the same from outside | Choice |
|---|---|
| An uncaught exception; a linter that mends a file and exits 1 | Held if at most half is left. Redirections are exempt: the shell's `dup2` and `close` show as an extra FLUSH |
| `dash -c 'killed > f'`; a job that ends its workers | The opener's own close is no evidence about a child. A later write, or exit 0 after `SIGTERM`, is |
| A parent's summary; dash printing "Killed" into a file with `2>&1` | A parent's *first* write after the death excuses nothing by itself |
| Ctrl-C that closes; `SIGTERM` for a worker that has just closed | Only a signal with a handler can have caused the close |
| Ctrl-C in a new or growing file; an editor's ordinary save | One runs straight to its exit, and the other sleeps. Waiting 250 ms on every save was the alternative |
| A pipeline's dead producer; any end of input | Follow standard input through the parent's earlier children. For hidden programs we could only have guessed from start times, and would have held the healthy siblings of any killed job |

## Wrong guesses

- We read a program's handlers at its close. `dd` uses `SA_RESETHAND`, so by then it has none, and its stump was published. They are also read at the first write.
- A held draft that had emptied its file was judged torn at the next start. No such draft had existed before.
- `{ echo a; timeout 1 tail -f x || true; } > f` was held at first. A shell that wrote through its own redirection now counts as the job.
- We wrote "closed" to the index at each release that waited. See the last table.

Beyond the tests, 41 healthy and 13 sick command lines were tried by script (node, Java, perl, awk, vim, xz, tar, fio with mappings and registered io_uring files,
Python's three kinds of pool, asyncio). The first run got three wrong, which are the first and third items above. With hidden programs a killed producer is still missed.

## What it costs

A Python program's close until another device reads the file, by `BenchmarkLoneSave`. Medians of 21 in ms, from three alternating runs, on 32 cores with a load of 35 to 45.

| The program | Before | Same size | Before | Shorter |
|---|---|---|---|---|
| Calls fsync | 7.9, 9.6, 7.8 | 7.7, 7.9, 8.8 | 9.5, 10.0, 11.9 | 11.7, 7.4, 6.5 |
| Stays and sleeps | 7.7, 9.1, 7.4 | 8.3, 9.0, 9.3 | 7.0, 8.5, 7.2 | 268, 267, 266 |
| Exits | 8.6, 10.9, 8.2 | 23, 26, 25 | 7.2, 9.8, 7.7 | 23, 24, 20 |
| Computes on | 6.7, 9.7, 7.8 | 58, 59, 57 | 9.1, 10.9, 9.5 | 269, 265, 266 |

The 15 ms of an exit are Python's own teardown. That row and the last are the price of catching Ctrl-C in a file that does not shrink.

4,000 small files, in µs for each, four alternating runs with a load of 50 to 90:

| | Before | With the rule |
|---|---|---|
| Python creates them | 609, 592, 551, 853 | 571, 618, 602, 776 |
| tar extracts them | 473, 508, 469, 533 | 456, 437, 488, 679 |
| Python shrinks them, with an index write for each wait | 534, 607, 482, 715 | 788, 701, 779, 889 |

That write now waits for a millisecond to pass. The first version also had a goroutine for each wait. Python shrinking the same files, later, with a load of 100:

| No watches at all | A goroutine each | One for all |
|---|---|---|
| 842, 545, 592, 562 | 995, 849, 767, 764 | 811, 726, 742, 695 |

We think that the rest is lost overlap: the seal used to run while the program went on, and now runs inside its next open. It has not been measured on a quiet machine.

### On a quiet machine

`aaee897` against the whole of this work, three alternating runs on an idle machine. The figures are in `docs/performance.md`. The benchmark's writer is in Go, which handles
every signal, so each of its saves waits. A lone save gained 3 ms, which is the two looks at a sleeping program. The mixed p99 went from 36 to 165 ms; we take that to be
the wait after a shorter file, and have not traced it. 64 MiB in 4 KiB writes by `dd` took 691 to 1,055 ms against 669 to 998, in nine runs each.

10,000 small files went from 5.4 to 9.9 s. Single runs on a loaded machine put 2.2 s of that on the four rules and 1.5 on what followed. A profile of the thread that answers the kernel
gave a fifth of its time to `/proc`. So `wchan` is now read only once a save has waited, and a program that has moved on is not looked at again: 8.5 s. What is left is spread out.
Sealing and queueing take 128 µs a file against 56, and the scheduler four times what it did, since each save starts the goroutine that polls.

Untried: seal and upload at the release, and hold back only the commit, which would hide the wait behind the upload. Or count a writer as suspect only if a signal's frame or a pending signal shows.

## An independent trial

Someone who had not read the code ran about 190 command lines on real mounts, against new, smaller and larger files, with and without the right to trace.
The racy ones ran 8 to 12 times, and copies from a rotten file 480 times. The machine had a load of 90 to 160.

| Found | How often | The rule now |
|---|---|---|
| A program that had just been killed, or had exited 1, read as "exited 0". So `cp`'s stump after our `EIO` was published | `tar`: 5 of 360. A tight loop of looks hits it at once | A thread shows `PF_EXITING` before its exit code is set, and `stat` reads the two at different times. A zero is read again from the process's own line. `cp` and `cat` then published 0 of 960 |
| Ctrl-C in `for f in *; do sha1sum $f; done > sums` at a prompt. The child had not written yet, and the shell closes the file and stays | Always | The opener's own child counts, unless the signal is one that jobs send to their helpers |
| `kill` of `tar czf`, or `EIO` in it. Its `gzip` sees the end of input and exits 0 | Always, for `EIO` | A parent that holds the pipe's writing end is a producer |
| After our `EIO`, `curl file://` leaves a stump and Node 20's `copyFileSync` leaves wrong bytes. Both exit 0 | Always | Exit 0 does not excuse a failed read |
| `tar` pads a rotten member with zeros and closes more than 10 s later | Always | An error counts for as long as the file is open |
| Ctrl-C in Python with a second output file, or with its script or standard error on the mount: it slept in our own call, which counted as rest | 22 of 24 new files | Rest takes two looks 2 ms apart, and `wchan` tells a call to the mount. 0 of 36; for hidden programs 14 of 36 |
| `echo short > data; cp x done` showed the marker first | Always | A child's next file ends its parent's wait |
| A script with `pipefail` that ends in `head` exits 141, and was held | Always | 141 reports no signal |
| Each pipeline of a loop stayed in its file's history, so the cost grew with the square | From reading | Producers that ended well are forgotten |

The second look costs a program that saves and sleeps about 3 ms: 12 against 9, in one run.

Not taken: calling a program restless while its process clock advances. That works for hidden programs and for every thread, but one that saves and then polls would wait for seconds.
Node, which closes on a worker thread, was still missed in 4 of 24 interrupted new files under that load.

## A read ahead that fails late

Five of 41 runs of the independent check left one save held: its program had read an evicted file offline, got `EIO`, and only then opened the new file. A script
did the same in 5 of 50 tries. The kernel reads ahead in several requests, the program returns at the first failure, and the others failed after its next open.
We thought of counting only the single-page retry that the program waits for, but that fails open if FUSE gets large folios, and a file's tail is a single page too.
Ignoring errors after the close needs a FLUSH that readers are spared. An error now dates from when its request was taken from the kernel's queue, which is in order.

## A parent that gives orders

The independent check failed once with five good saves held. Its agent sends jobs to long-lived programs through their standard input, and its own readers
had got `EIO` offline, so it was a producer that had met an error. Any application with a helper process looks so. Dropping parents altogether would have brought back
`tar czf`. What parts them is the pipe: `gzip` closes its file because the input ended, and a helper closes its file with the pipe still open. A shell's earlier
programs still count with theirs open, since `tar c | tar x` pads a member that it cannot read and goes on.

## Errors above 2

A `curl` that lost its connection still replaced a good file with its stump, unless that was under half the size. We had left it because `pylint`, `robot` and `prove`
exit with a mask or a count after writing a whole report. The code alone cannot part them, so we weighed a second sign:

| Sign | Why not, or why |
|---|---|
| The file got shorter | A linter's report shrinks each time that something is mended, and a stump can be longer than the file that it replaces |
| The program has a socket open | It takes a listing of descriptors at each first write, and misses every failure that is not the network's |
| **The last write did not end a line** | One byte, already in hand. A report ends its last line, and a cut falls there once in 256 for packed data, or once in a line's length for text |

The same sign limits the cost: a program with no handlers now waits to be seen at rest only after such a write. A producer's code counts only if it had
ended by the time that the writer closed the file, since `curl | head -c` exits 23 afterwards. Of 17 failing command lines with whole output, the first form held 6. Two were a script's `printf`
before `exit 3`, and one a JSON report with no newline: a shell's own redirection is now exempt, and `}`, `]` and `>` end a line. What is still held needlessly is the last
unsynced binary file of a program that failed at something else, such as `unzip` with one missing member. Codes 1 and 2 stay answers: Python's uncaught exception and a failing test run share 1.
