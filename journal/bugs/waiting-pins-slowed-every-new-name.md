# Pins that waited slowed every new name

**Found by** a tester, a model.

**How it showed.** Once thousands of files that were pinned one by one had been deleted, making new files was over ten times slower.

**Cause.** A deleted pin waits for its path. Each new name, and each further deletion, read all of those and walked their paths.

**Fix.** They are kept in memory by each of their paths and the directories above those. A name that appears looks only at the pins that are under it.

**Cost.** That memory, and one search of them all after a start. The move of a directory still reads its folder's pins.

**Test.** `TestANewNameCostsNothingForPinsThatWaitElsewhere`.
