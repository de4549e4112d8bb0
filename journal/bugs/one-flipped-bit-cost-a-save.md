# One flipped bit cost a save

- **Case:** a bit flips on the disk in a save that has not been sent. No other copy exists, so the save went to quarantine as lost.
- **Fix:** a CRC is linear, so the difference between a page's two sums says which bit flipped. The block's hash then confirms the repair, so a wrong guess cannot pass. Each page of a block may have one. A file of one page has no sum, and each of its bits is tried against the hash.
- **Last, and not first:** the servers are still asked before it, so rot in a synced file is mended as before. The damaged bytes go to quarantine, and the incident is reported.
- **Rejected:** mending a draft that has no hash yet, or a held one. Only the sum could confirm that, and 1 in 130,000 pages of other damage would pass for one bit.
- **Two flips in a page:** the sums' difference is then that of two bits, found by one lookup for each of 32,768. A quarter of such pages allow a second pair, so up to 256 choices are tried against the hash. An edit is now mended before it is applied too, from its layout's sums.
- **A file of one page** had no sum, and trying its 500 million pairs against the hash would take about half an hour, by arithmetic. Storing the sum was first refused, since it would add to the entry of nearly half of all files. But only a device's own saves can be an only copy, so those now have it, in 11 bytes, and downloads do not.
  Reads of such a file still go by its hash. By the sum they would have passed a swap of two files that end with their own CRC.
- **Left:** a save that has no hash yet.
- **Tests:** `TestOneFlippedBitInAnOnlyCopyIsMended`, and the others in its file. Tests of lost saves flipped one bit, and now flip a whole byte (`faultdisk.FlipByte`), so that they still reach what they test.

## Three bits

We ran the search, outside the product: for a page of 4 KiB it took 5.0 s of a processor, once, and left 2,740 guesses, each of which needs a hash of up to 4 MiB.
Nothing tells three flips from a bad sector beforehand, so every read of any other damage would wait that long for each page, and then fail as it does now. It was not built, and a fourth bit would be the next row.
