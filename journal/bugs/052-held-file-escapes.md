# A held file left by another program's append, or by a copy

**Found by** a model reading the manual against the promises.

**How it showed.** `echo >>` released a killed writer's half record, and `cp` of the held file sent it under another name.

**Cause.** Any append counted as a resumed download, and a copy was a finished save like any other.

**Fix.** The draft keeps its writer's name, and only that program resumes it. A script goes by its own name. A save that has the very bytes of a held file, which has been read since it was held, is held too.

**Tried and dropped.** We weighed holding all that a reader of a held file writes. That would hold git's objects while its references sync, and every search's output.

**Cost.** A new field in the index, `Draft.writer`. `wget -c` no longer releases what `curl` began. A save of the same size as a held file is compared with it. An archive or a conversion of a held file still syncs.

**Test.** `TestAHeldFileLeavesByNoOtherProgram`, `TestAHeldFilesBytesMadeAfreshAreNoCopy` and `TestNoByteOfAnUnfinishedSaveIsInARevision`.
