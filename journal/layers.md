# Appends and patches that cost their bytes

**Problem.** Each edit made a new block, which three servers kept for 90 days. 301 lines of 64 bytes on a log of 2 MiB stored 1.8 GiB, and a page of a disk image cost 3,000 times its bytes.

## The form of a block

| Option | Verdict |
|---|---|
| A block server keeps a difference from a similar block | Not built. Similar blocks have other homes, and a delete would have to rewrite what depends on it |
| Block servers keep the recipe under the block's own hash | Not built. Probes would need no change, but three copies could have three forms, and no server could check its own |
| Store it whole, and thin it after the commit | Not built. The commit's path would stay as it is, but 12 MiB are still written for each line, the vault may upload them, and a quota counts them meanwhile |
| A revision names a base and a patch | Not built. Every device, and every comparison of content, would have to learn it |
| The shard's row lists segments, joined end to end | Built earlier, and never released. It covers only appends, and shared its table with stored blocks, so each reader of that had to tell them apart |
| The row lists stretches of other blocks | Not built. A thousand patched pages make a row of 16 KB, for each revision, on every replica |
| **The row lists a base and layers, in a table of its own. A layer is an ordinary block that holds its own ranges** | Chosen |

With a table of its own, collection, the census, `fsck`, backups and the vault needed no change at all: they read the stored blocks, as before. That was agreed with the vault's design before any was written.
Revisions, devices and block servers do not know of layers, so devices of the last release gain too.

**One rule keeps promise 1:** a commit is taken only if it has confirmed each block in the form in which that will be retained. The shard sends back one that stamped whole copies of a layered block, or the reverse, and names the blocks.
The earlier design let the shard infer the form from what was stamped. Then a caller who forgot to say how it had found a block lost it, and a copy of a log needed room under a quota.
Here the calls that stamp know layers only through a `Proof`, which also writes the commit, so forgetting fails safe.

## Merging

| Rule | Stored for each byte written, on one block of 1 MiB |
|---|---|
| Keep each layer over twice the next, as the earlier design did | About half the logarithm of the edits, from the second on, by arithmetic |
| **The same, but only once there are ten** | 1.00 for 10 pages, 3.2 for 100, 5.0 for 1,000. 4.8 for 300 lines of 64 bytes |

Fewer merges need more layers, and each is a request for every cold read and 36 bytes in every row. Lines are merged up to 256 bytes, since the records of a layer take about that.

## Traps

- **A shard of the last release would ignore the list,** and acknowledge a block that is nowhere. The block is also listed as unstamped, which such a shard sends back.
- **A gateway of the last release cannot read one.** None is made until every gateway has answered, or the shard has one already.
- **A block that goes ahead of its commit is known only to its gateway.** If commits went to another, the device would send it for ever. After four tries it is stored whole.
- **A base keeps what was overwritten.** Someone who cleans a file, copies it and purges the original would leave the secret beneath the copy. A purge first stores such copies whole.
  It first did so for every block on a shared source, so purging a copy of a log of 2 MiB stored 120 MiB. A source that a staying file's history shows in full is now spared.
  The rows' own mark of sharing could not decide that, since it outlasts the file that shared.
  Doing that for dropped history too would rewrite a whole disk image to free nothing, so it is a stated limit.
- **No device has a base or a layer under its own hash.** When one is lost, gateways ask for the current blocks that rest on it. One that a device sends again is made whole at once, or its copies would be collected.
- **No server checks a layered block against its hash.** The gateway applies the layer that it has hashed, and checks that, so a flipped bit cannot become the truth.
- **Proving that a block is on no server asks them all,** and a layered block is always on none. Two denials now send the question to the shard. A whole block still needs no shard.
- **A wrong guess:** that a whole base is always the better one. A copy that is sent inline leaves whole copies for an hour, and the next edit then retained a second base.
- **A wrong guess:** that parts could ask the shard after the block servers. With one of those silent, that took 10 s.

## Left

- An insertion or a removal shifts the bytes after it, so its blocks are stored whole.
- The first part of a layered block costs its gateway a read of all of it, which then serves for ten seconds.
- Dropping history leaves overwritten bytes in a base that a current block rests on.
- `backups verify` names no file for a damaged layer.
