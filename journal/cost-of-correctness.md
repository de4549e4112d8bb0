# What the corrections cost

The fixes in `bugs/` were timed together against `4751ec8`, three runs each in turn on an idle machine. [performance.md](../docs/performance.md#against-the-last-release) has the table.

Single saves and large files are within the spread of the runs. Creating 10,000 small files went from 12.3 s to 15.8 s, all of it in the writer's own calls, and saves flat out fell by about a tenth.

No fix was timed alone, so the cause is a guess. The likeliest is [the rule for a program that found no file](bugs/095-creation-overwrites-arrival.md): the kernel no longer caches absent names, so each failed lookup reaches the client.

The same `4751ec8` made those files in 8.5 s on an earlier machine of the same kind, so only figures from one sitting can be compared.

An earlier comparison, of `eedd660` and `d7ddccb` with `aaee897`: a 16 KiB save 6.1 to 9.8 ms, the 10,000 files 5.9 to 8.5 s, mixed saves' p99 36 to 165 ms, and 1 GiB unchanged at 1.5 s.
