# Flocks after a lost index

**Found by** a tester, a model, reading 49a6c594. **Open.**

**How it showed.** After a lost index, a second program got the `flock` that the first still held on a directory or an ignored file. And once an index had been rebuilt, a restart spread the lock on a new log to the one that had been rotated away.

**Cause.** A lock is handed on by its file's lineage, and by the one that a new index would give it, which comes from the entry's id. Directories and ignored files get no such lineage, and a rotated file carries it off.

**Not tried:** handing on the path instead, for use only by a client whose index is new.

**Tests.** `issues/flocks`, marked.
