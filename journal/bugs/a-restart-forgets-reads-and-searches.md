# A restart forgot what a move had read, and what a program had not found

- **Who found it:** a model that tested the client. The sixth release has both.
- **How it shows:**
  - The client restarts between a program's reading of a file and its copy in another folder. The original's deletion then leaves though the copy is held, and `rm -r` takes a colleague's new file. History keeps both.
  - It restarts after a program has found no file. That program's save replaces the one that a colleague has made since, with a mark where a conflict copy is due.
- **Cause:** `moving`'s reads and `seen`'s misses were only in memory. A move is stored from its first copy.
- **Fix:** both go to shared memory, beside what programs know. A read is one write of 72 bytes to a circle of 65,536, and only on a device with several folders. A miss is logged 100 ms late, so the search that precedes each new file, which that file ends, writes nothing.
- **The same log takes notes:** up to 32,768 hashed facts, for whatever else a restart forgot at the price of a mark. They replaced two tables in memory, of outdated backups and of databases that SQLite saved. And a prompt's shell keeps which of its jobs opened an ignored file, since a pipeline's head may end first.
- **Left:** a power cut, more reads than that before the copy, and a crash within 100 ms of the search.
- **At first it was left,** by this reasoning. The first row had the index in mind:

| Option | Verdict |
|---|---|
| Store each read and miss | A write for every open and every failed lookup, of which a compiler makes thousands |
| After a restart, take every running program to have missed every path | Each would be stale on any colleague's new file that it overwrites on purpose |
| Tie by bytes at the deletion | That is done for a copy that is saved. A held one has no hashes, and nothing dates the copying, so a colleague's addition looks like an older file |

- **Tests:** `issues/forgotten-reads`, `TestARestartForgetsNoSearchAndRevivesNone`, `TestAMoveOntoAnEqualFileCountsThoughNothingTiesItsSteps`.
