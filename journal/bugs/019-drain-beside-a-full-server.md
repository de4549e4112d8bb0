# A drain never ended while another server was full

**Found by** a model testing the storage servers.

**How it showed.** `server drain` stopped at 167 copies for ever, though three servers had room.

**Cause.** A copy was dropped only once all three homes had it, which a full home never does. The draining server's own copy counted as the third, so no stand-in was called.

**Fix.** Only copies on writable servers count. A draining server may drop its copy once any three of those have reread theirs. That is safe because none of them relies on it.

**Cost.** None.

**Tests.** `TestADrainEndsBesideAFullServer`, and `TestADrainKeepsWhatTooFewOthersCanTake` for the opposite error.
