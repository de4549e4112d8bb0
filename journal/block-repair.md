# Placing blocks, and keeping three copies

**Problem.** About two billion blocks need three copies each, with no directory of where they are. A gateway
is answered at two copies and may die before the third. A server may return with an empty disk or, worse, an
old one that looks healthy. Finding what is missing must cost what changed, not what is stored.

## Placement

A block's first 14 bits pick one of 16,384 partitions, and each partition ranks the servers by rendezvous
hashing, one zone at a time. The first three are its homes. When a 24th server joins, only its own share
moves, and nothing moves between the others; every server is within 10% of even. Index keys begin with the
hash, so a partition is one range of the index.

Servers have no weights: unequal disks fill unequally, and a full one is stepped around. With fewer than
three zones, or zones of very different sizes, spreading over zones wins over evenness.

## Finding missing copies

| Option | Flaw |
|---|---|
| Compare everything, periodically | 100 million entries a server, whatever happened |
| A digest for each partition | At 8,000 commits a second the digests always differ by what is in flight, and a partition has about 120,000 entries on each of its servers |
| Merkle trees | The same in smaller pieces, and a tree to update on every put |
| The gateway remembers the third copy | Gateways have no durable state |
| Each server follows its own feed of changes | Needs another way to notice a lost disk |

**Chosen: the feed.** A second after a block arrives, each holder asks the other homes whether they have it.
That is two index look-ups elsewhere for each copy, in batches of 1,024. A home that is down is *owed* the
block, in a list in the index, and the next server stands in. When the home returns, only that list is
walked, and the stand-in hands over.

**Lost disks** are noticed through marks. Every answer says how far the server's packs had been written in
this boot, and peers keep the latest. After a restart they ask whether the disk still reaches that mark. A
boot counter would miss a rollback within one boot, and a position alone would be overtaken by new writes.
A mark also exposes rot in the last acknowledged record, which the server itself cannot tell from a torn
tail. If the mark is not reached, the peers sweep the partitions that they share with it, those that lost two
servers first. They do not work out how old the disk is; that is rare, and the sweep only reads indexes.

**Copies are pulled.** Two holders notice the same gap at the same moment. If they pushed, the block would
travel twice, or they would need an election that a one-way partition breaks. Instead both say "fetch this",
and the receiver fetches it once. The same call heals rot, serves `fsck --repair`, and turns to the devices
when no server has a good copy.

**Dropping a copy** needs all three homes to have just reread theirs, and all four servers to have one map.
Without the second rule, the old and new homes of a block can each drop it because the others have it.

## Wrong guesses

- We trusted a server's own word on whether it could take copies. One whose fsyncs all failed reported itself
  healthy, was asked again for ever, and no stand-in was chosen. Now a failed fetch is enough to move on.
- Work that visits all 16,384 partitions looked free, but it was about 40% of the CPU in tests of small clusters,
  each of whose servers sweeps on first meeting a peer. A small store now visits only partitions that it occupies.
