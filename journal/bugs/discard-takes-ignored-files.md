# `discard DIR` took back ignored files, and said that nothing was held

**Found by** a model trying everyday commands.

**How it showed.** After Ctrl-C on `cat >> notes.txt`, an ignored file, `status` listed nothing. `vouch discard` of its directory put it back to the save before, with all later appends in quarantine, and printed "nothing there is held or braked".

**Cause.** An ignored file's unfinished draft is held, in case it is ever shared, but is not listed. `Discard` took every held draft, and the answer came from the count in `status`.

**Fix.** A directory stands only for the files that `status` lists. An ignored file can still be named, and the answer counts what `Discard` itself takes. It costs nothing.

**Test.** `TestDiscardingADirectoryLeavesItsIgnoredFiles`.
