# A private directory shared new files once it was renamed

**Found by** a model testing names and conflicts, and a model trying everyday programs.

**How it showed.** With the rule `private/*`, a colleague renamed `private`, which was empty for them, or a directory above it. Old files stayed, but the next one saved there went to everyone.

**Cause.** Rules were kept when their file changed, but not when the path changed under them.

**Fix.** A directory that moves takes along the rules whose reach it leaves. `Rules.Beneath` rewrites each rule as the directory's own `.vouchignore` would have it, before and after the move, and the difference is stored with the directory. What only those match stays, and is listed, until the directory is accepted. That covers `/acme/**/*.key` and a directory that synced before it was ignored, not only `private/*`.

**What else was considered.** Marking each directory beneath the moved one, as the report proposed: that walks the whole tree while saves go on, and knows only rules that match everything. Remembering the old path: a rule added later for that path would then hold a directory that has nothing to do with it.

**Cost.** Someone who moves a directory so that its new files sync must accept it once. The index has a new table.

**Tests.** `TestAMovedDirectoryKeepsTheRulesThatCoveredIt`, `TestRulesBeneathADirectoryMatchWhatTheyDidFromAbove`.
