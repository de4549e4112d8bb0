# Ctrl-C published for Node under load, for hidden programs, and before Linux 6.6

**Found by** a model trying real programs against the rule.

**How it showed.** Node's stump was published in 4 of 24 runs, and a hidden Python's in 14 of 36. On Linux 6.1 a program that closed its file and then died of Ctrl-C nearly always was.

**Cause.** Two milliseconds of sleep counted as rest, though Node ends on other threads, and a hidden program's calls to the mount look like sleep. Before Linux 6.6 nothing keeps a status once the parent has collected it.

**Fix.** Rest is no evidence for those programs: their saves wait 250 ms, or until they end or write another file.

**Tried and dropped.** Holding what cannot be learnt there would hold nearly every `cp`, `gzip` and compiler run, which close and exit in the same way. Tracing writers needs rights that the client lacks, and would break debuggers.

**Cost.** An unsynced save by a hidden program, Node or Java that stays reaches others 250 ms later.

**A second attempt, for old kernels.** The status shows in `/proc` from the start of an exit until the parent's wait. So from a close on, the client reads it without a pause, until the program ends, sleeps for 5 ms or has
run for 250 ms (`process/vigil_linux.go`). That costs up to two cores while programs write, on those kernels only. With Linux 6.1's calls and a load of 60 to 100 on 32 cores, of 150 failing runs each:

| Published | Before | After |
|---|---|---|
| Perl, which closes and calls `_exit` | 63 | 1 |
| `cat` that misses a part | 120 | 1 |
| A Python exception | 3 | 4 |

At a load of 160 both published 6 of 150. The rest are ends that pass while the client has no processor. Holding them would hold as large a share of all healthy saves, at random.

**Still open.** Before Linux 6.6 (6.15 in a container), a program whose end is missed is taken to have finished, and a hidden one's always is. A hidden program's pipeline is still not followed.

**Test.** Two stories in `TestJudge`, `TestAVigilKeepsAFailureThatTheKernelForgets`, and `TestNoHalfFileReplacesAGoodOneInSilence` for what is open.
