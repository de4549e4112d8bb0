# Databases and held files

## The problem

Five scripts with real SQLite and LMDB showed corrupt or mixed databases reaching colleagues. The third release kept two flags on
an entry, "is a database" and "is a hot journal", and set them from the calls that SQLite itself makes. A journal that came by
`rsync`'s rename never got its flag. A held database was released by any open for writing, on the theory that SQLite always recovers one.

## Ask, do not flag

`device/database` answers from a directory's names and bytes at the time of asking. It is asked only about names that could matter,
so an ordinary save costs a few look-ups of absent names, and one read of 20 bytes if its size is a multiple of 512.

Three facts are history, and no bytes hold them. They are stored, each written where the edit is made:

| Fact | Why bytes cannot say |
|---|---|
| A journal covered every edit of this draft | A database killed between transactions and one killed with `journal_mode=memory` both have no journal. Holding both until `accept` would stop every application that is killed at log-out |
| These bytes were left beside a hot journal | `rm db-journal` makes half a transaction look whole |
| Which inode a journal was begun for | SQLite ties a log to nothing in the database, and replays any log that has the right name |

## Options

| Question | Considered | Chosen |
|---|---|---|
| Knowing that SQLite has recovered a database | Remember the journal's salt, and wait for a write under it. A log with no commit causes no write, so that holds for ever | An open for writing that finds the journal, then a close that leaves none hot |
| A copy whose journal comes second | Keep it as a draft for a while: the next writer's fate then decides the copy's. Hold a draft on top of it: replacing the draft would publish the copy | It is a finished save, marked as needing its journal. The mark travels with the bytes |
| How long a copy waits | A fixed time misses `tar` with a large file in between. "Until the program exits" never ends for a daemon | A second, renewed while its program writes new files, up to 20 s. These numbers are guesses, not measurements |
| A log that is kept after closing | By its header it is hot for ever. The `-shm` file says how much was checkpointed, but is rebuilt on each open | Compare its committed pages with the database. It is removed before other bytes come, since it would be replayed on them |
| Readers | Letting any reader keep a revision back would delay dashboards for days | Only in WAL mode, where connections share an index of one inode. In rollback mode the old inode is one whole revision. Later, [no reader did](open-databases.md) |
| Recovering a database ourselves | It would let copies and read-only last connections sync unaided | Not a copy: `cp; cmp` would fail. But yes for [a log that SQLite left here](#a-log-that-nobody-applies) |

**Wrong guess:** that LMDB's lock file should stay on its device, like a journal. That was built first, and ended the conflicts, but devices' trees
then differ for good, and the file keeps a deleted directory alive. Its content means nothing once it is closed, so it now syncs empty and edits of it are dropped.

## Saves on a held file

Quarantining every held file that is replaced would fill the quarantine with killed downloads. It goes there only if a second
handle wrote to it. Saves that overwrite each other in place need a copy each, which a job that runs every minute would turn into a
full disk, so those copies have a budget.

At first the copies just stopped there, and one that failed was skipped: both lost fsynced saves without a word.

| Past the budget | Verdict |
|---|---|
| Go on, and say so in `status` | The save is still lost |
| No budget | The job fills the disk, and then every other file suffers |
| Fail the write that would destroy a save | The program is left halfway through its own |
| **Refuse the open**, unless it appends or empties | Chosen. The budget counts what was spent, so even a huge file gets one copy, and a handle that is open already gets its own |

Two more holes went with that. The copy ran beside other threads' writes, and now excludes them. And a save counted as earlier only when a new handle
first wrote, so a writer that had begun before it could overwrite it. Each handle now keeps its own span, which counts from its release.

## A log that nobody applies

A read-only connection cannot checkpoint, and a program that exits without closing does not. Go and Node programs often end so. Their commits stayed held
until some writer closed the database properly, which for such a program is never.

| Option | Verdict |
|---|---|
| Publish the database with the log applied, and leave the local file alone | The device would hold bytes that match no revision, which is what rot looks like |
| **Write the committed pages into the database, and leave the log** | Chosen. It is SQLite's own checkpoint, and may be repeated or cut short at any point |

It needs no SQLite lock. A connection that opens meanwhile takes those pages from the log, and its own writes to the database wait for ours. The log of a killed writer
could be applied as safely. It stays held, since nobody ended that work on purpose.

**Found on the way:** take a database's hot log away, let a killed writer begin a new one, and open it again. The new log counted as the one that it needed, and the database was published.
Beginning a journal now ends the hope of the earlier one.

## What an independent trial found

With real programs on real mounts: four writers in each of six journal modes, 23 ways to bring in, move or mistreat a crashed database in three modes, LMDB, HDF5 and git.
No unsound database reached the other device. The faults above came from the read-only case and from reading the code. So did a panic: `accept` and `discard` kept a node between
two holds of the lock, and a node that nothing holds stops following its entry. They now keep the entry's key, and hold the node while they act.

## What is still open

A copy that is interrupted between the database and its journal, or in the journal, is taken as it is. Nothing on the device can tell it from a whole one.
