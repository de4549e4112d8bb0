# A large file whose blocks take over 30 s to read again never committed

**Who found it.** Three models independently: one testing the storage servers, one testing delivery, and one reviewing the design.

**How it showed.** A copy of a 24 GiB file, or any large upload that met a gateway's restart or took over ten minutes, stayed pending with
"context deadline exceeded", and so did every later save in its folder. The block servers read the file thirteen times over.

**Cause.** A block with no receipt is read again before a save may rely on it. The device asked about a whole file in one request, the gateway
gave receipts only if all of it succeeded within 30 s, and the abandoned reads went on. Receipts also lived on one gateway, for ten minutes, and 65,536 at most.

**Fix.** The progress belongs to the device. It asks about 256 blocks at a time, and its commit says which ops it has uploaded, whose blocks are then only looked up
and stamped. A device gains nothing by lying: the stamp still shuts out collection, and it could save any bytes anyway. The gateway reads in runs of 16 MiB, gives
receipts as each ends, and holds a run's place in a window until it has, so retries cannot pile up. After 10 s it leaves the rest to the next request.

The same mistake was in more places:
- Looking up a 1 TiB file's blocks took 25 s of the 30 on a starved machine. A request now has time for each block that it names, and the block client asks in rounds, for rewinds and restores too.
- After a collection, a commit had all its *inherited* blocks read again: a whole file for an edit of one page. Now only if they are not retained.
- The first edit of a 1 TiB file sent its hashes twice, which is over a command's limit. Over 65,536 inherited blocks are now stamped instead of listed.
- An administrator's rewind likewise read everything again after each collection. This one was found by reading, and has no test of its own.
- One lost block had every other block of its save asked about again.
- A commit whose stamping takes longer than the time between two collections could be sent back for ever. From its third try it stamps ahead of the floor.

**What failed.** Receipts for each run, as the reports proposed, are not enough on paper: 1 TiB is four times as many receipts as a gateway keeps, and a restart loses them.

**Cost.** New optional fields in the protocol. A block that rots on two servers between its upload and its commit is now the scrub's to find, however long that
is; it was so for ten minutes. An earlier gateway ignores the fields, and an earlier device gets only the receipts for each run.

**Tests.** `TestACopyTooLargeForOneRequestIsReadAgainOnce` (`device/syncer`); `TestWhatAnUploadHasConfirmedIsNotReadAgain`, `TestACollectionHasNoInheritedBlockReadAgain`,
`TestAnEditOfTheLargestFileFitsOneCommand` and `TestAQuestionAboutManyBlocksIsAnsweredForEach` (`gateway`); `TestAServerIsAskedToReadFewBlocksAtOnce` (`blocks/blockclient`).
