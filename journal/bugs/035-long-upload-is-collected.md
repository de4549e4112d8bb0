# An upload of over two hours never committed

**Who found it.** A model reviewing the design, and one testing delivery.

**How it showed.** With time scaled down, a device sent 1,423 MiB for a 256 MiB file and was never acknowledged. `status` showed no problem.

**Cause.** Collection takes a block that no revision names an hour after it was stored, and nothing renewed it. While the first blocks were sent again, the later ones went.

**Fix.** A new call, `keep`, starts blocks' grace again, in the servers' indexes alone. A device makes it for every save that is uploading, or uploaded and waiting behind another.
It cannot know the grace, since `admin gc` takes any, so it asks as often as is cheap, and four times as often after each loss. A second loss is a problem in `status`.

**What failed.** Stamping renews a block only when the epoch has risen, and the collection that raises it deletes at once, so asking `missing` again would not have done.

**Cost.** A call in the protocol, which earlier servers refuse or ignore, to no harm. About 20 index writes a second, on each of three servers, for each folder in which a device has been uploading for over 2 s.
Blocks that went up while their file was still being written are not kept, since a draft may never end: after an hour's writing they are sent once more.

**Tests.** `TestAnUploadThatOutlastsTheGraceSendsEachBlockOnce`, `TestAnUploadAdaptsToAShortGrace` and `TestAnUploadThatKeepsBeingLostIsAProblem` (`device/syncer`);
`TestAKeptBlockOutlivesOneThatWasPutWithIt` (`gateway`); `TestKeepingACopyStartsItsGraceAgain` (`blocks/pack`).
