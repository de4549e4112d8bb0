# An empty path meant the whole directory

**Found by** a model testing the commands with odd input.

**How it showed.** With `FILE` unset, `vouch accept "$FILE"` published a once-ignored key, and `vouch rewind "$FILE"` rewound the folder.

**Cause.** `filepath.Abs` takes the empty string for the working directory.

**Fix.** Every command that takes a path exits 2 on an empty one, before it acts on any of the others. So does `quarantine restore --to ""`, which would have replaced the original.

**Cost.** None.

**Tests.** `TestAnEmptyPathIsRefusedBeforeAnythingIsDone`.
