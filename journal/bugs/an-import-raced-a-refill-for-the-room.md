# An import raced a refill for the room that was made for it

- **Who found it:** CI. `TestAnImportThatOutrunsItsLinkWaits` failed with "the disk was full" in 2 runs of 41 under load, and then in 22 of 18,000.
- **How it showed:** on a nearly full disk, files that had just given way to saves were downloaded again at once, beside those saves.
- **Cause:** the pause of refills ends once the disk has more room than the evictions aimed for, since then something else has emptied it. But one large file frees far more than was aimed for.
- **Fix:** it goes by what they freed. 0 of 8,458 runs then failed.
- **A wrong first guess,** which is a fault too: a write stopped waiting if the last upload ended during its try to evict, though that had made more to evict. It now tries once more. That alone left 3 failures in 4,083.
  A second guess was that the test's disk miscounts. A log of each look at the disk showed the refill.
- **Cost:** after a large file has given way, smaller ones return up to a minute later. A write on a nearly full disk looks at it once more.
- **Tests:** `TestWhatALargeFileLeavesAsItGivesWayStaysFreeForSaves` and `TestAWriteGetsTheRoomOfAnUploadThatEndsAsOthersAreEvicted`.
