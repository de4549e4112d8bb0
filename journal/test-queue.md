# One queue for the tests, and one harness for the scripts

**Problem.** A whole run took 20 to 24 minutes. Eight `go test` commands ran side by side, each with a guess at its share of the cores, and compilers ran beside
tests that decide by the clock. The 445 scripts then ran alone, 13 at a time, on a machine that was mostly idle. The product that the testbed runs had no race detector.

## The queue

`test/queue` builds everything, and then runs one process for each test.

| Choice | Why | Tried or weighed |
|---|---|---|
| Phases that never overlap | A simulated clock cannot be starved, so those tests go flat out. The others then meet no compiler but their own | `nice`, as before: it does not keep memory or the disk free |
| The machine's run queue admits the next job | Tests differ a hundredfold in cost, and a table of weights would be right for one machine. A quarter of the cores' worth always run, so another program's load cannot stop the tests | Weights from measured processor time. On a loaded machine they came out a third of the truth, since the wall time grows and the work does not |
| Longest first, by `lengths.tsv` | A few jobs take minutes. The table only orders, so a stale one costs time and nothing else | |
| An ext4 image for each job | A client's `syncfs` flushed every other test's writes. Making and mounting one takes 36 ms | tmpfs is quicker still, but has no page cache to bypass and no fsync to get wrong |
| A job fails unless its own test's name passes | Scripts are subtests, which no program lists. A wrong pattern would otherwise pass | |
| `GOMAXPROCS` is left alone | With 4 in place of 32, three tests took 15.4 and 16.2 s of processor time against 19.7 and 18.1. That is not worth testing less of the product's concurrency | |

The first trial ran 863 jobs on the real clock, nine at a time, beside other work that kept the load at 100 to 250. None failed.
It also ran 79 of `test/e2e`'s tests against a raced product, and found no race. Those cost three times the plain ones, and one took 340 s, so 17 cheap ones that reach much of the product stay.

**Twelve minutes are out of reach so.** A whole run has 6,500 s of processor time on simulated clocks and, under other load, 15,500 on the real one. That is 11 minutes of 32 cores with none idle, before compiling and linting, which took 6 with a cold cache.
The first phase took 274 s on a quiet machine, once a scenario of 357 s had been dealt into four lanes. What is left is to spend less: the scripts, `test/apps` twice, and `device/files` under the race detector are over half of it.

**A wrong guess:** that 24 runnable threads would fill three quarters of 32 cores. Threads wake in bursts, so 14 jobs ran and two fifths of the machine was idle. The bound is now 40.

## The harness

Six harnesses, of 2,700 lines with their additions, became one of 1,200. A program rewrote the scripts' calls by their syntax trees, and about 40 were finished by hand.

**What had to stay apart.** The client judges a save by the program that makes it. So `put` (by `dd`) and `save` (by the script), `bash -e` and `sh`, and a wait that lets
errors pass and one that does not, each kept a name of their own. No script's actor changed. Where two harnesses differed in strictness, the stricter stayed: a node that does not stop, or a `wait` whose result nobody read on a demo, now fails its script.

**Differences.** Every planned cluster has four threads a process, where they had 2, 4 or all. In the scripts about transfers each server now has its own address. A device has 40 s to start, where some had 60 or 90.

**A find.** During the first run one script died of SIGKILL. The old harness ended each child's process group by its number, even minutes after the child had gone. This kernel has 32,768 numbers,
and the tests used 1,200 a second, so a number came round in half a minute. That is the likely cause, and may be that of two deaths in earlier runs that nobody traced; the sender was not caught.
Both the harness and the queue now kill by mount namespace, through a handle on the process.

## A second look at the cost

With the redesigns a whole run has 6,400 s of processor time on simulated clocks, 15,300 on the real one and 1,500 in the quiet phase, which is 12 minutes of 32 cores by itself.

| Tried | On three of `device/files`' seeded tests, 171 s of processor time |
|---|---|
| `GOGC=400` | 153 s |
| `GOMAXPROCS=4` | 139 s |

Over half of their profile is the race detector, and dropping that would weaken them, so neither is used. The product's start, 20 ms a command, is a fifth of a short test on a real mount.
The dearest single test is `TestSavesFlowThroughAnyPartialCutOfOneServer`, at 1,100 s.

**A test that passed only where it was written.** The waiting specimen records the boot of its machine, and under any other its kill passes for a power cut. It now opens under that boot.

## Where the real clock's time goes

A profile of 487 jobs is flat. Nearly each case has a cluster of its own, of nine servers and two devices, and that costs about 5 s of processor time: half in the kernel, mostly for wake-ups and page faults. No function has 2%.
(A first profile at 19 samples a second showed only the compiler, since few of the tests' threads live for 50 ms.)

| On one test of nine cases, under load | Processor time, s | |
|---|---|---|
| As it was | 41 to 49 | |
| Servers collect less while their heaps are small | 43, 44, beside 44, 45 | No gain |
| **No collection while the program starts** | 37, 43, beside 41, 49 | Kept, as `cmd/vouch/early`. The start's 2.3 MB had just set one off, which made a thread for each core. `vouch version` took 34 ms of processor time, and 15 without it |
| `GOMAXPROCS=4` | 35, 37 | Not used: it tests less |

Only sharing a cluster among cases would halve the cost, and then one case's leftovers could hide another's fault.

**A test of time ran on the real clock by mistake,** and failed a whole run with 100 ms against 75. It was written for the simulated clock, and its name happened to match the pattern that picks three of the gateway's tests for a second run. Those are now named in full. Its limit on the simulated clock is unchanged.

Nothing here brings a whole run near twelve minutes. The last took 24 minutes, with 6,600 s of processor time on simulated clocks and 13,900 on the real one.

## The race detector crashed on a simulated clock

Twice a test died inside Go's runtime, once with `ThreadSanitizer: CHECK failed` ([an open bug of Go's](https://github.com/golang/go/issues/78156)). The runtime's source shows a way: a timer that is already due runs on its caller's thread, under a context of the detector's that the whole bubble shares. Two at once corrupt it.
A copy of the runtime that printed each such timer's caller was run on samples of four packages. Of 535, `link`'s first dial had 492, and a crowd of devices makes those at one instant. Such waits now go through `clock.After`. Of the rest, 42 were `require.Eventually`'s ticks, which one goroutine reads.
Neither crash was reproduced, so the cause is inferred. Patching the runtime for the tests was weighed, and would tie them to one version of Go.

## On two cores

A whole run would take about eight hours there, by its processor time and its waits. So parts of `3a78f247` ran on two cores of their own, under `taskset`, beside other work on the rest.

| Part | Passed | Failed |
|---|---|---|
| Every package outside `test/` that is on the real clock | 159 | 0 |
| Every test in `test/` that is new since `290fff5c`, but for scripts | 128 | 0 |
| The longest on a simulated clock, for 35 minutes | 202 | 0 |
| The longest of twelve packages in `test/`, likewise | 25 | 0 |

The last two were then stopped, with three jobs under way. The scripts and the older tests of `test/apps` did not run.
