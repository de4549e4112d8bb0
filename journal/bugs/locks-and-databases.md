# A database's lock changed hands without its last commits

**Found by** a model testing the client with databases.

**How it showed.** `unlock` gave up a WAL database whose commits were only in its log. And a read-only viewer kept a colleague's revision back, while a writer beside it was given the automatic lock and the old revision.
Either way two writers who took turns made a conflict copy.

**Cause.** Only a draft counted as unsent work. And a revision that waits for a person counted as having arrived.

**Fix.** A hot journal counts as a draft. An open that would begin new work on a revision that is kept back fails with EAGAIN. Work that is there already may go on, or a held database could never be recovered.

**What failed.** Judging every log by its header alone, which would have kept a closed database with a spent log locked for ever.

**Since then** a viewer [keeps no revision back](../open-databases.md), so the writer beside it starts from the new one.

**Test.** `TestEachHolderOfADatabasesLockStartsFromTheLastOnesCommits`.
