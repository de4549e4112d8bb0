# The pieces of a resumed upload fill a quota

- **How it showed:** 12 MiB went up at 3 Mbit into an empty folder with a quota of 20 MiB, while both gateways were killed every 9 s. After nine kills 28.5 MiB had been sent, and the file had not arrived.
  It did once the link was sound, and then a colleague's 5 MiB did not fit.
- **Cause:** each piece counts as an upload for an hour, beside the block that it was joined into.
- **Not fixed.** The pieces do take that room until they are collected, so just forgetting them would let a device store without limit. The join has to free them.
- **The same cause** refuses a file that was written in two passes (`pressure/file-written-in-two-passes-is-refused-by-a-quota-that-it-fits`). Weighed, and not built: sending nothing early under a quota, which costs every large save its head start; and a second allowance for pieces and early blocks, which mends both but changes a shard's rule, and lets a folder take more than twice its quota.
