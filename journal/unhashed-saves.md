# A save whose hash cannot be known yet

## The problem

An op names its content by block hashes. A save that edits one page of a block needs the other 1,023 to hash it, and
offline those may be rotten, or never fetched, or on a disk that gives errors. We first left such a save as a draft
marked "finished", to be sealed later. So the next edit joined it, a rewrite sent it to quarantine, and a deletion
dropped it. We knew, because the campaign's checker had to be told to excuse it. That excuse was a hole in promise 6.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Fail the second edit, or the deletion, with EIO | Keeps the promise by making a file unusable offline, for rot that the program never touched |
| Park the draft in the queue, and give the next writer a copy of it | The entry's last save is then not the last save. A torn second edit, a rename and a hard link each need a case of their own |
| Keep BLAKE3's inner nodes, so that a block can be hashed without reading it | 0.8% more on every disk, and no help for a block that was never fetched |
| Apply the save, and treat its block as damaged | The way to rebuild the block lives in the overlay, which applying throws away. A chain of saves needs a chain of those |
| **Seal it with a stand-in for each missing hash** | Chosen |

A version with stand-ins is a version. It has its own op, and is renamed, linked, stacked on and superseded by the code
that was already there. Only two things wait: sending it and applying it. The "finished" state went, with the fetch
that a close used to make to avoid it, so a close never waits for the network now.

A stand-in is the version's id, the block's number and a fixed mark. No data hashes to that, so one that escapes is
merely a missing block to the servers. If the block can never be had, the mark changes to a second one, and from then on
the save is rot like any other: applied, refused by the servers, quarantined.

## What we got wrong

- **The hashes must be durable in the index before the op leaves.** We reasoned that the journal or the index would
  each be enough. Then a power cut took an unsynced version and brought back its op with stand-ins. The servers had
  committed it, but answered "missing", the device took it out of the chain, and the next save was a false conflict.
  The campaign found it in about 100,000 faults.
- **"No server has it" is not final** while an earlier save of the file is still queued, since that one may bring the block.
- An overlay knows its base by hash. When the base's stand-ins are replaced, its children must be told in the journal,
  or a held edit is unreadable after the base has been forgotten and the client restarts.

## Limits

Saves pile up as overlays until the block is repaired, so reads of that one file slow with their number, and
`STATE/files` shows the last save that could be applied. If the index is rolled back to a time when an op had stand-ins,
after that op was sent and its version freed, a later save in the same old queue that was never sent becomes a conflict copy.
