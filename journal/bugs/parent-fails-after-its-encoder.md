# A parent that failed after its encoder had ended published half a file

**Found by** a model testing the client with everyday commands.

**How it showed.** `tar czf backup.tgz MISSING` replaced a good archive with an empty one. A script that piped to a `gzip` of its own, and raised or was killed, published the half.

**Cause.** A producer's failure counted only if it had ended, or closed its standard output, before the writer's close. A parent closes another descriptor, waits for its child, and only then fails.
A parent that had opened the file was never taken for a producer, and one that had already closed the pipe was not found.

**Fix.** A parent that no longer has the pipe has ended the input, and is awaited for 250 ms once its child has ended. The opener can be that parent, and is noted as its child starts, which may be a shell that runs the encoder, since it may be gone by the first write.
If no producer is found for a fork, or for an interpreter's child, the parent is taken for it. A fork of `tar` whose parent has gone is held. `sshd` always ends with 255, which is therefore an answer.

**Tried and dropped.** Waiting for the parent while its child runs on would have delayed each save of a worker whose input is closed.

**Cost.** The last file that such a child writes leaves up to 250 ms later, and is held if the parent fails in that time for another reason. A model testing the fix found a committed database held so; databases are now excepted.

**Left, and [since fixed](producers-were-not-found.md).** Any other parent, such as `awk`, that has closed the pipe before the file is opened.

**Test.** `TestAFailingTarReplacesNoArchive`, `TestAParentThatEndsItsChildsInputMustNotFail`, and two endings of `TestOnlyWhatAProgramEndedOnPurposeSyncs`.

## With a shell in between

**Found by** a model testing that fix: `Popen("zstd -o f", shell=True, stdin=PIPE)` and an exception published the half 6 times of 6, and `"gzip > f"` up to 4 times.

**Cause.** dash stays between the script and its encoder, and only the parent was asked for the pipe. Where dash opened the file, it was still running as it closed that, which passed for other work.

**Fix.** The search goes on past shells that run a `-c` command, and wrappers, while they have the same input. A child that left the writing to its own child has other work only once it has come to rest.

**Cost.** Nothing tells which of that shell's commands read the pipe. So each of their files waits up to 250 ms once the script has closed it, and is held if the script fails in that time.

**Test.** "that through a shell" and the three after it in `TestOnlyWhatAProgramEndedOnPurposeSyncs`, which replace the marked test. The tester's eleven forms now publish 0 of 66.

## A parent with many files open

**Found by** a model reading the code. Only a parent's first 32 descriptors were searched for the pipe. A compiled one that had more was not found, so its death published the half. An interpreter was taken to have
closed the pipe, so a finished file was held if it then failed.

**Fix.** All are searched once, and the one that is found is remembered. That costs a `readlink` for each, at a fed program's open and first write.

**Test.** `TestAParentIsFoundToWriteItsChildsInputThoughItHasManyFilesOpen`.
