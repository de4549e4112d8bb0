# A passing read error made a block server erase good copies

**Found by** a model reading the block servers' code, and then shown on a disk that fails reads.

**How it showed.** While reads failed with EIO, the scrub took a pack's headers for rotten and rewrote it. Every copy in it was dropped, and the file deleted. Collection's rewrites did the same. A fault that several servers' disks share could take a block's last copy.

**Cause.** A rewrite gave up any copy that had failed its last check, whether its bytes were wrong or merely unread.

**Fix.** It gives one up only when a second read shows it wrong or gone. Otherwise the pack stays, and collection passes over it until one of its copies is read, replaced or deleted.

**Cost.** A pack with an unreadable block that no server or device can supply keeps its room.

A rebuild of the index still took what it could not read for garbage, which was [a bug of its own](servers-gave-up-good-disks.md). Refusing to start was rejected: one bad sector would take out the whole disk.

**Tests.** `TestARewriteKeepsWhatTheDiskCannotReadJustNow`, `TestAPackThatCannotBeReadGoesOnceItsBlocksAreMended`.
