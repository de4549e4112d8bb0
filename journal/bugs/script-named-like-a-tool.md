# A script named like a listed tool published its stump

**Found by** a model testing the fixes to finished saves.

**How it showed.** `merge.py` raised after three bytes, and its exit code was taken for that of RCS's `merge`.

**Cause.** A script's name lost its extension before it was looked up.

**Fix.** The extension stays, except under `node_modules`. A compiled tool's name means nothing if an interpreter or a shell runs under it. A rule by size beneath every answer was proposed and left out: a report of `diff` or a linter rightly shrinks to nothing.

**Cost.** A script with no extension that is named like a scripted tool, such as `robot`, still passes for it.

**Test.** "a script named like a tool" and "that with no extension" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
