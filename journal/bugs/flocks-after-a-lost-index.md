# Flocks after a lost index

**Found by** a tester, a model, reading 49a6c594.

**How it showed.** After a lost index, a second program got the `flock` that the first still held on a directory or an ignored file. And once an index had been rebuilt, a restart spread the lock on a new log to the one that had been rotated away.

**Cause.** A lock is handed on by its file's lineage, and by the one that a new index would give it, which comes from the entry's id. Directories and ignored files get no such lineage, and a rotated file carries it off.

**Fix,** for the rotated file. The second lineage is taken up only if the index lacks the locked file, or has it under that lineage. The bequest then records that, so the lock follows a later rotation.

**Tests.** `client/restart-spreads-a-flock-to-a-file-rotated-since-a-rebuild`, and `TestAFlockFollowsAFileThatIsRotatedAfterALostIndex`.

**Open.** Directories and ignored files: `client/lost-index-ends-a-flock-on-a-directory` is marked. Handing on the path, for use only by a client whose index is new, was not tried.
A tester also found that a file which is rotated before the index is lost leaves its lock to its successor, since the id stays with the name and nothing rewrites the bequest:
`client/lost-index-moves-a-flock-from-a-rotated-file-to-its-successor` is marked.
