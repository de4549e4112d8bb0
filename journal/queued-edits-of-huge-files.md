# Queued edits of a huge file: designs, none built

Each queued edit of a 32 GiB file takes about 1.2 MiB, however little it changed. Its 256 KiB of hashes are held by the op, by the op's row in the index,
which is all in memory, and by the content store's version, as its own and as its base's. `TestQueuedEditsOfAHugeFileTakeLittleMemory` shows it.

| Option | Flaw |
|---|---|
| Merge queued edits | A save that was fsynced and closed would be in no revision |
| Share the four lists | At best a half, and still by the file's size. One flipped bit would then hit the op and the copy that mends it |
| Intern the lists in pieces of 4 KiB, in memory only | No format changes. But a start reads the index and the journal of drafts whole, so the limit that keeps the client from being killed at each start could not be lifted |
| Turn a middle edit into a small file of its changed blocks, and expand it as it leaves | The store needs no change. But about 45 places read an op's content, and one that was missed would put the small file in a conflict copy or in quarantine, in silence |
| **A list of hashes that is a reference and its differences, in both formats** | The one to build |

That last needs a type for the list, whose only way in is by block, so that the compiler finds every reader. The reference must not be another draft's frame,
since damage to one frame costs only its own draft today. It would be a file of its own beside the body, which the index can make again.
