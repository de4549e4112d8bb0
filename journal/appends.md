# Appends

## The problem

Each append made a new last block, which three servers kept for 90 days. 301 lines of 64 bytes on a log of 2 MiB stored 1.8 GiB.

## Options

| Option | Result |
|---|---|
| A block server stores a difference from a similar block | Not built. Similar blocks have other homes, so each server would keep a whole one, and a delete would have to rewrite what depends on it |
| Smaller blocks, cut by content | Not built. Eight to sixty times the index and the metadata, for every file |
| An old block becomes "the start of" the new one, and is collected | Not built. All 1.8 GiB is still written, and a purged file's end would stay for the sake of an earlier copy |
| A revision names a base and a patch | The earlier plan. Every device and every comparison of content would have to learn it |
| One base and one growing tail | By arithmetic, lines of 16 KiB save only seven eighths |
| **The shard's row for the block lists segments, which are ordinary blocks** | Chosen. The packs hold 16.9 MiB, with 4 MiB of padding and another file, and a backup 4.3 MiB |

Revisions, devices and block servers do not change. A joined block holds a reference to each segment and is itself "unreferenced", so collection, repair, the census, `fsck` and backups
see only segments, and old block servers are right without knowing why. Only appends are joined: a segment is then always part of a block that is retained, so a purge leaves nothing behind.

Each segment stays over twice as long as the next. So there are at most twelve, and filling a block with lines of any length stores it under twenty times.

After 2,500 lines, each a revision, on a log of 4.9 MiB, its folder used 13 MiB. A member that had evicted it read it in 45 ms, on a shared machine.

## Traps

- **A shard of the last release would ignore the join,** and acknowledge a block that is nowhere. The block is also listed as unstamped, which such a shard sends back.
- **A gateway of the last release cannot read one.** None is made until every gateway has said that it can.
- **A save of the same bytes must not rest on segments that nobody has looked at.** They may be lost, and its own copy would be collected. So a block that a commit has stamped whole becomes whole.
- **The reverse:** a join of a block that is retained in another form is sent back, and the gateway stores it whole.
- **No device holds a segment under its own hash.** Its row names a block in each of the last four files that had it, and a gateway cuts a lost one out of a member's copy of any.
- **Proving that a block is on no server waits for a silent one,** and a joined block is always on none: [what that cost](bugs/a-joined-block-is-on-no-server.md).
- Asking the shard before each read would slow every file's last block. It is asked once a server has said that it lacks the block, while the others are tried.

## Left

- An edit in the middle of a block, and an append of over 1 MiB, still store the block whole.
- A gateway that has been down since another started keeps that one from joining.
- A read of part of a joined block fetches all of it.
- A copy of a joined block that is sent again is stored whole, and so needs room under a quota.
- An office cache drops its joined blocks at each collection, and fetches them again.
- A block server that is asked for a joined block looks for it on the others before it asks the shard.
- `backups verify` names no file for a damaged segment.
- The last release's `admin backup` takes a joined block for one that has just expired, and gives up with "history was dropped".
