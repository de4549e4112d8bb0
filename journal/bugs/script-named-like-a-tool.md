# A script named like a listed tool published its stump

**Found by** a model testing the fixes to finished saves.

**How it showed.** `merge.py` raised after three bytes, and its exit code was taken for that of RCS's `merge`.

**Cause.** A script's name lost its extension before it was looked up.

**Fix.** The extension stays, except under `node_modules`. A compiled tool's name means nothing if an interpreter or a shell runs under it. A rule by size beneath every answer was proposed and left out: a report of `diff` or a linter rightly shrinks to nothing.

A script with no extension, such as `./robot`, went on passing for a scripted tool. Now a script counts only if it lies where packages put commands: under `/usr`, or in a `bin`, `libexec` or `node_modules`.

**Cost.** A linter that is run from its source tree needs `2>&1`. One's own script that is installed in a `bin` under a linter's name is that linter, for all that can be seen.

**Test.** "a script named like a tool" and the three after it in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
