# One flipped bit cost a save

- **Case:** a bit flips on the disk in a save that has not been sent. No other copy exists, so the save went to quarantine as lost.
- **Fix:** a CRC is linear, so the difference between a page's two sums says which bit flipped. The block's hash then confirms the repair, so a wrong guess cannot pass. Each page of a block may have one. A file of one page has no sum, and each of its bits is tried against the hash.
- **Last, and not first:** the servers are still asked before it, so rot in a synced file is mended as before. The damaged bytes go to quarantine, and the incident is reported.
- **Rejected:** mending a draft that has no hash yet, or a held one. Only the sum could confirm that, and 1 in 130,000 pages of other damage would pass for one bit.
- **Two flips in a page:** the sums' difference is then that of two bits, found by one lookup for each of 32,768. A quarter of such pages allow a second pair, so up to 256 choices are tried against the hash. An edit is now mended before it is applied too, from its layout's sums.
- **Left:** a file of one page has no sum, and trying its 500 million pairs against the hash would take about half an hour, by arithmetic. Storing its sum would add 9 bytes to the entry of nearly half of all files, for a fault that needs two flips within 4 KiB of an unsent save. Three flips in a page allow about 2,700 guesses, and are not tried. Nor is a save that has no hash yet.
- **Tests:** `TestOneFlippedBitInAnOnlyCopyIsMended`, and the others in its file. Tests of lost saves flipped one bit, and now flip a whole byte (`faultdisk.FlipByte`), so that they still reach what they test.
