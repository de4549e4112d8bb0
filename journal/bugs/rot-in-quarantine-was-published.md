# `quarantine restore` published rot

**Found by** a model that tried the faults which this journal admits.

**How it showed.** One bit of an item was flipped on the disk. `restore` exited 0, and the colleague got the damage with no mark.

**Cause.** Bytes were checked on their way into quarantine, and nothing vouched for them afterwards.

**Fix.** Every way into quarantine goes through one function, which stores the BLAKE3 hash of the bytes with the description. `restore` hashes what it copies, and renames it into
place only if that matches. It refuses `--to` as well, since that may lie in a folder. The error names the kept file, for `cp`.
Older items are hashed in the background at the first start. What happened to them before then left nothing to tell it by.

A tester found that this refused a file from behind the mount whose program was still writing it. Such an item is not checked once it has grown, until the next start hashes it again.

**Cost.** One more read of each item as it is set aside.

**Tests.** `TestRotInQuarantineShows`, `TestAnItemWhoseBytesHaveChangedIsNotRestored`.
