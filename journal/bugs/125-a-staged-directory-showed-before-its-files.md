# A staged directory showed before its files

**Found by** a model testing field use.

**How it showed.** With `*.tmp` ignored, `mv shot.tmp shot` showed elsewhere as a directory with none of its 12 frames.

**Cause.** The directory was created under its final name, and its files were committed after it.

**Fix.** If its files may not fit in its commit, it is created under a hidden name, and a move to its real name follows them.

**Tried, and left.** Holding the creation until every file is uploaded would not do past one commit's limit. Three parts of this bug are left, and were not tried: a marker passes a database that is in use here, a held save, and for a moment the kernel's caches. The first two would mean stopping a whole folder for as long as one viewer is open or one file is held.

**Cost.** Colleagues have a directory `.arriving-ID` while it uploads. If one makes the same name meanwhile, it becomes a conflict copy, as for any rename.

**Test.** `TestADirectoryThatLeavesAnIgnoredNameShowsWithAllItsFiles`.
