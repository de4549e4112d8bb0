# The past, and labels

Seeing last week's tree meant rewinding it for everyone, or one `vouch cat` for each file, and history ended after 90 days whatever it held.

## What a label keeps, and where

The others were weighed, not built.

| Option | Cost |
|---|---|
| Copy the tree when it is labelled | Adding one costs the folder, and nightly labels store it nightly |
| Hold expiry back to the oldest label | One label keeps every later scratch render |
| Move labelled revisions to a table of their own as they expire | `log`, `cat`, purges by path, `fsck` and backups' checks would each need a second place to look |
| **Expiry passes over a revision that was current at a label, and leaves it where it is** | Chosen. Collection, quotas, purges, backups and the vault needed no change |

The price is that a revision can now go from the middle of a chain. Blocks are counted by runs of revisions, which assumed oldest first.
Dropping x from between p and n ends a run for each block of x alone, and joins two for each block of p and n that x lacks. The names that files have left are listed again likewise.
A model that knows only the log and the labels checks both over random histories. Leaving out either half of the count fails it.

What a label keeps is listed by the position that replaced it, so removing one sweeps only the range up to the next label.

Any writer may remove a label, at once and for good. Keeping what it held for 90 more days would guard against a hostile device, but leave a full folder with no way to free that room. The removal is audited before it is made.

## Reading

Whatever had a name at a position has it still, lies deleted there, or is listed as having left it. So a lookup costs what that name has had. Earlier formats did not list departures, and a folder's are filled in when a time first needs them.

| Question | Chosen | Not chosen |
|---|---|---|
| Where on the device | A wrapper of the core, with nodes of its own | Entries in the index: each would need rules for rebuilding, wiping, eviction and purges |
| Blocks | In memory for 30 s, and from the present file if that still has them | A cache on the disk, which a purge and a wipe would have to reach |
| Staying current | The servers confirm a position every 2 s while it is used, with the count of purges | Notices to the kernel, which would need a subscription for each position |
| A listing's cookie | A count of names | A page's number: where a page ends changes with later work in that directory |
| Round trips | The third miss in a directory fetches its first 1,024 names, and the third small file their bytes | Always fetching the page, which one file in a large directory would pay for |

## Measured

`go test ./test/e2e -run '^$' -bench Past -files N`, with the cluster on the same machine. The tree is 554 files of Go's source.

| Machine | One file of a new label: alone, among N | The tree: kept here, fetched | The same, on demand in the present | 512 MiB: kept here, fetched | Listing N |
|---|---|---|---|---|---|
| Quiet EPYC, N = 1,000 | 3.8, 3.6 ms | 161, 193 ms | 199 ms | 0.23, 0.54 s | 15 ms |
| The same, with its host starved | 17, 9.1 ms | 573, 349 ms | 871 ms | 0.60, 1.1 s | 21 ms |
| Xeon at a load of about 100, N = 1,000,000 | 4.3, 6.0 ms | 177, 257 ms | 305 ms | 0.38, 1.6 s | 54 s |

One run each. A third on the EPYC, with a million, did not end in the 150 s that it had. A listing takes one page at a time, and the device keeps a node for each name that the kernel remembers.
On a simulated clock, reading 400 files and looking for 400 absent ones takes under 40 round trips.

## Limits

- A restart of the client fails programs that are in the past. Its nodes could be found again only by asking the servers, and a start needs no network.
- A read in a large file fetches its whole block.
- A restore lacks labels that were added after its backup, and has those that were removed since.
