# A command that never ran emptied a file, since its exit code passed for an answer

**Found by** a model testing the client with everyday commands.

**How it showed.** `go run gen.go > table` with a compile error emptied the table for everyone. So did `cargo run`, `make` with no such target, and a mistyped `git` command. `git merge-file` with two conflicts was held.

**Cause.** These use one code for a result and for not having run. For `git`, only 1 was listed.

**Fix.** For them, a file that was emptied and never written is no answer. `git`'s message files are excepted, since it fails because they are empty.

**Tried and undone.** Taking `git`'s codes up to 127 for a count of conflicts. A model testing that showed that git passes on the failure of an alias or an external command, which then published its half.

**Fixed later.** The count is an answer only for `merge-file`, which the watch now reads from git's arguments. A message file is whole whatever git's code: an aborted `git tag -a` ends with 128. `TestGitsConflictsAndAbortedMessagesSyncUnaided`.

**Cost.** `git grep` with no match, over a file that had content, is held.

**Left.** `bash -c 'echo ok; ls absent || true' > out` is held. Nothing tells it from a script that ignores the failure of its main step.

**Test.** `TestJudge`, and "make has no such target" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
