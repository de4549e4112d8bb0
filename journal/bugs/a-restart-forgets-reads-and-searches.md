# A restart forgets what a move has read, and what a program did not find

- **Who found it:** a model that tested the client. The sixth release has both.
- **How it shows:**
  - The client restarts between a program's reading of a file and its copy in another folder. The original's deletion then leaves though the copy is held, and `rm -r` takes a colleague's new file. History keeps both.
  - It restarts after a program has found no file. That program's save replaces the one that a colleague has made since, with a mark where a conflict copy is due.
- **Cause:** `moving`'s reads and `seen`'s misses are only in memory. A move is stored from its first copy.
- **Not fixed.** The options, by reasoning:

| Option | Verdict |
|---|---|
| Store each read and miss | A write for every open and every failed lookup, of which a compiler makes thousands |
| After a restart, take every running program to have missed every path | Each would be stale on any colleague's new file that it overwrites on purpose |
| Tie by bytes at the deletion | That is done for a copy that is saved. A held one has no hashes, and nothing dates the copying, so a colleague's addition looks like an older file |

- **Test:** `issues/forgotten-reads`, which is marked.
