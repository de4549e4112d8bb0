# Queued edits of a huge file

Each queued edit of a 32 GiB file took about 1.2 MiB, however little it changed, and new saves failed once the queue had a third of the machine's memory.
Its 256 KiB of hashes were held by the op, by the op's row in the index, and by the content store's version, as its own and as its base's.

| Option | Result |
|---|---|
| Merge queued edits | Not built. A save that was fsynced and closed would be in no revision |
| Share the four lists | Not built. At best a half, and one flipped bit would hit both the op and the copy that mends it |
| Turn a middle edit into a small file of its changed blocks | Not built. A reader that was missed would put that file in a conflict copy, in silence |
| A reference and its differences, in both stored formats | The earlier plan. Two migrations, and damage to one frame would cost more than its own draft |
| **Keep equal pieces once, in memory only** | Chosen. With 40 edits the whole client holds 2.0 MiB, and 1.6 after a restart. With only the ops left unshared it held 12.4 |

**A wrong guess** had ruled that out: that a start must hold both files whole. The index was always read a frame at a time, and the journal now is too.

- Ops and versions *fold* their hashes into sheets of 4 KiB. Each has its own pool, so that a flipped bit stays in one. Every list of two or more blocks is folded, so that ordinary tests find a reader that forgets it.
- The index knows nothing of hashes. It cuts any long page where its bytes say, since the list starts at a different offset in each row.
- A version's manifest is unfolded on demand and held weakly: the file's entry keeps the newest alive, and nothing keeps the rest.
- Applying an edit looked at every block of every queued version. It now compares sheets first.

## Left

The index and the journal still write each edit's whole list to the disk: about 1 MiB at 32 GiB, beside the 4 MiB that is kept for each edited block.
