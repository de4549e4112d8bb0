# Ctrl-C before the first write published a stump, and so did a failing `dd conv=fsync`

**Found by** a model testing the client with everyday commands.

**How it showed.** Ctrl-C on a Python script with its rows still in the buffer, or on `dd` before its first block, replaced a good file for everyone. So did `dd if=UNREADABLE conv=fsync`.

**Cause.** A signal counts after a close only if the program had a handler, which was looked up at its first write and at the close. Both programs drop theirs before that. And `dd` calls fsync as it cleans up after an error.

**Fix.** The handlers are looked up at the open too. An fsync by `dd` still marks the save against a crash, but its exit decides.

**Tried and dropped.** We weighed counting every `SIGINT` after a close. That would hold the whole file of a program with no handler that computes on.

**Cost.** One more read of `/proc` for each open for writing. A save by `dd conv=fsync` waits for it to exit.

**Test.** `TestOnlyWhatAProgramEndedOnPurposeSyncs`: "Ctrl-C before a buffer is written" and "dd syncs as it gives up".

## If the client is killed just after dd

**Found by** a model testing that fix. It repeated in 2 runs of 8 with a kill straight after dd's exit, and never 2 ms later.

**Cause.** The mark is made at the close, and taken back only by the verdict.

**Fix.** dd reports an error before its fsync, and its counts after the close. So one that has emptied a file and written anything elsewhere by its close gets no mark. Marking no save of dd's would have set good ones aside after a power cut.

**Cost.** A dd that warns and then succeeds, as with `conv=noerror`, is as durable as a save that was only closed.

**Left.** A new file, a hidden dd, and `status=progress`, which writes all the time.

**Test.** `TestAnFsyncByDdIsNoSaveAtOnceIfThatHasReportedAnError`.
