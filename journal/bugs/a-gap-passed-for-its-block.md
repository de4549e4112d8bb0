# A gap passed for its block

- **Showed as:** A laptop evicted a file whose pages each end with their own plain CRC-32C, and fetched its last block again. 12 MiB read as zeros, and an edit sent 1,023 pages of zeros to everyone.
- **Found by:** A tester (a model) who read `content/body.go`, with `evicted-page-reads-as-zeros.py`.
- **Cause:** Page sums decided whether a block was present. They outlive an eviction in a cache, and such a page has the sum of a page of zeros.
- **Other routes,** found by listing what leaves a gap in a body: its file is deleted beneath the client and a later block is repaired; an edit is applied to an evicted file; an absent block is set aside for a reader of an older revision. Each read zeros.
- **Fix:** Presence is recorded. Sums check a read only if the body is whole and holds that block, or the block has been hashed or written there since the last eviction. Otherwise the read hashes the block.
- **Missed at first:** A second tester found two more gaps. Repairing the end of a stored file that was cut short leaves one in a body that counts as whole, so a page of zeros now needs the hash there too.
  A third tester made such a gap after the block had been hashed. So a block with a page that sums as a gap is hashed at every read of zeros.
  A crowded disk frees an edit's pages as it moves them, and knew a freed one by its sum. Pages that sum as a gap are now not freed early.
  So a large edit of such a file can fill a crowded disk, where it used to risk its only copy: `issues/refused-for-room`. Freeing them needs a stored record of what has moved.
- **Still open:** A draft has no hash yet, so damage that zeroes such a page of it passes. So does damage that swaps two such pages. A sum that is not linear would end the kind,
  but it changes the record's format, and appends extend a page's CRC. Marked test: `TestADraftsZeroedPageIsRefusedThoughItsSumMatches`.
- **Weighed:** Dropping the sums at an eviction misses the other routes, and any second file with that block. Hashing only when a page is all zeros takes one such page for another, since all have one sum.
  Keeping no sums for such blocks hashes 4 MiB at each of their reads, and leaves the sums that are already stored. Storing the record needs a sync for each block that is filled.
- **Cost:** One hash for each block that is read from a partly fetched file, or where a page is all zeros, each time that the file is opened anew. A block that has just been fetched needs none.
- **Test:** `TestAnAbsentBlockIsNotReadAsZerosThoughItsSumsMatchThem`. Its five routes fail without the fix, as does `TestAHalfMovedEditIsNotReadAsZerosThoughItsSumsMatchThem`.
