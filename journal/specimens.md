# Specimens of interrupted work

**Problem.** The specimens v1 to v3 tell one story, in which the client is killed at rest. None has the states
that a start must finish, so a build could drop the code for them and still pass. The stale-editor rule and then the
whole core were about to be replaced, so they had to be written first, by the release `aaee897`.

`specimens-interrupted.patch` applies to that commit and writes them. It is not in the tree, because it looks
inside that release's journal and index to prove that each specimen holds what it claims:

| Specimen | Made by | Proved, with the release's own readers |
|---|---|---|
| `v3-half-applied` | Two writes far apart in a 1 MiB file. strace kills the client as it enters its second `pwrite64` to the body | One overlay is applied and not settled. The stored file has the first write and lacks the second |
| `v3-unhashed` | Offline: rot in a page, then two edits elsewhere in its block | Two sealed versions have stand-ins for hashes. `status` says "cannot be sent yet" |
| `v3-rebuilding` | An index from a backup, a start with no gateway, one more save, a kill | The index is sound and carries the mark of doubt |
| `v3-editing` | A program reads four files. A colleague changes three. It moves one and deletes another | Three stale views. Two exits, each with unseen content |

**Views and exits are about live processes,** and a start skips the records of any other. A specimen that is only
unpacked therefore tests nothing of them. The test writes a live shell's id and start time into the editor's records, as
if it had outlived the upgrade, and requires three conflict copies and one plain save.

**Tried.** Killing the rebuild later, as it lists the folder. By then it has caught up, so the stale queue is
answered and no unsent work is left to lose. The offline start holds more.

## What waits outside the queue

`290fff5c` began to store three things with no new version: postponed saves, evidence, and longer records of moves. The three usual stories have none of them,
so `waiting/v7` tells a fourth. That release's own tree wrote all four, and its own reader of the index counted two postponed saves, two rows of evidence and one waiting move.

A postponed save lasts 200 ms after the last write, so the writer kills the client at once. A slow machine would write a specimen whose saves are ordinary ops, and the test
would pass on it too. Count the rows again when adding one.

`v7`'s studio has one decision more than `v6`'s, since a folder's deletion is now logged.
