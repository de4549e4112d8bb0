# A commit read an op that was being replaced

**Found by** the race detector, in `TestRandomChangesOfHandsOverwriteNothingUnseen`, in one full run of two.

**Cause.** A commit's inline blocks are read without the core's lock, through the op. Joining a twin directory replaces the op meanwhile. [Joining sooner](a-marker-passed-a-twin-directory.md) made that likelier.

**Fix.** The commit notes the op and its blocks when it is taken. No test forces the race.
