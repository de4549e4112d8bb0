# One flipped bit cost a save

- **Case:** a bit flips on the disk in a save that has not been sent. No other copy exists, so the save went to quarantine as lost.
- **Fix:** a CRC is linear, so the difference between a page's two sums says which bit flipped. The block's hash then confirms the repair, so a wrong guess cannot pass. Each page of a block may have one. A file of one page has no sum, and each of its bits is tried against the hash.
- **Last, and not first:** the servers are still asked before it, so rot in a synced file is mended as before. The damaged bytes go to quarantine, and the incident is reported.
- **Rejected:** mending a draft that has no hash yet, or a held one. Only the sum could confirm that, and 1 in 130,000 pages of other damage would pass for one bit.
- **Left:** two flips in one page. An edit is mended only once it has been applied to its body, which takes under a second.
- **Tests:** `TestOneFlippedBitInAnOnlyCopyIsMended`. Tests of lost saves flipped one bit, and now flip a whole byte (`faultdisk.FlipByte`), so that they still reach what they test.
