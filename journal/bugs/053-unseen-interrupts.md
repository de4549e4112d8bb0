# Ctrl-C published for Node under load, for hidden programs, and before Linux 6.6

**Found by** a model trying real programs against the rule.

**How it showed.** Node's stump was published in 4 of 24 runs, and a hidden Python's in 14 of 36. On Linux 6.1 a program that closed its file and then died of Ctrl-C nearly always was.

**Cause.** Two milliseconds of sleep counted as rest, though Node ends on other threads, and a hidden program's calls to the mount look like sleep. Before Linux 6.6 nothing keeps a status once the parent has collected it.

**Fix.** Rest is no evidence for those programs: their saves wait 250 ms, or until they end or write another file.

**Tried and dropped.** Holding what cannot be learnt there would hold nearly every `cp`, `gzip` and compiler run, which close and exit in the same way. Tracing writers needs rights that the client lacks, and would break debuggers.

**Cost.** An unsynced save by a hidden program, Node or Java that stays reaches others 250 ms later.

**Still open.** Before Linux 6.6 (6.15 in a container), a program that closes its file and is collected within the next 0.3 ms look is taken to have finished. A hidden program's pipeline is still not followed.

**Test.** Two stories in `TestJudge`, and `TestAnOldKernelForgetsHowAWriterEnded` for what is open.
