# `quarantine restore` published rot, or half an item

**Found by** a model testing the client's bytes and its disk.

**How it showed.** An editor was killed while it patched a large file that had a rotten page. The item was called torn, `status` advised restoring it, and that sent the flipped bit to everyone. A client killed while it copied 200 MiB to quarantine left a 1 MiB stump, listed first, which restored as well.

**Cause.** The copy was read with no check, and was written under the name whose presence makes an item.

**Fix.** A copy is written as `unfinished`, synced and renamed, and a start removes leftovers. It is read as a program would read it, which repairs the file beneath an edit. If that fails the raw bytes are kept, the reason says that some are damaged, and `restore` asks for `--to`. A draft that is moved rather than copied is read once first, since its own pages can rot too.

**What else was considered.** Waiting for the servers before copying. An offline device would keep its draft, and the room that it takes, for days.

**Cost.** Setting a whole new file aside now reads it once. An item that rots after it was set aside is still not noticed, nor is a stump that an earlier release left.

**Tests.** `TestAnEditIsSetAsideWithoutTheRotBeneathItOrSaysSo`, `TestADraftThatHasRottedIsSetAsideAsUnsound`, `TestACopyIsNoItemUntilItIsWhole`, `TestAnUnsoundItemDoesNotReplaceItsFile`.
