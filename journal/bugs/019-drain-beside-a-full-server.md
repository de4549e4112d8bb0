# A drain never ended while another server was full

**Found by** a model testing the storage servers.

**How it showed.** `server drain` stopped at 167 copies for ever, though three servers had room.

**Cause.** A copy was dropped only once all three homes had it, which a full home never does. The draining server's own copy counted as the third, so no stand-in was called.

**Fix.** Only copies on writable servers count. A draining server may drop its copy once any three of those have reread theirs. That is safe because none of them relies on it.

**It came back.** Once a nearly full disk kept a reserve, the same case stuck at 26 to 47 copies in nine runs of ten. Such a server refuses spare copies without calling itself full, so others stand in where no map would put them.
A drain swept only the partitions that its map changed, and the list that would have brought the rest up again is not walked once its server is full. Two guesses were wrong first: that those blocks had no heirs, and that the rereads failed.
A log of each round showed that they were never looked at. A draining server now sweeps every partition that it holds.

**Cost.** Each change of the map during a drain starts its sweep again, over what is left.

**Tests.** `TestADrainEndsBesideAFullServer`, `TestADrainMovesTheCopiesThatItTookForOthers`, and `TestADrainKeepsWhatTooFewOthersCanTake` for the opposite error.
