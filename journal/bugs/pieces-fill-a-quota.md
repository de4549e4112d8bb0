# The pieces of a resumed upload filled a quota

- **How it showed:** 12 MiB went up at 3 Mbit into an empty folder with a quota of 20 MiB, while both gateways were killed every 9 s. After nine kills 28.5 MiB had been sent, and the file had not arrived.
  It did once the link was sound, and then a colleague's 5 MiB did not fit.
- **Cause:** each piece counted as an upload for an hour, beside the block that it was joined into.
- **Fix:** a block's own admission pays for as many pieces as it can be cut into. So uploads take at most about twice their share until they are collected, and never room without limit.
- **What was rejected:** freeing pieces at the join. A file that only just fits would have no room for its first piece.
- **Tests:** `TestAResumedUploadCountsOnceUnderAQuota` and `TestAnUploadPaysForNoMorePiecesThanItHas`.
