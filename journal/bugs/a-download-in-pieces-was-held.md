# A download in pieces was held, and then got EDQUOT

**Found by** a tester, a model.

**How it showed.** An archive's room was reserved, and its pieces were written in any order, each in an open of its own. The first piece showed a format without its end, so the file was held for replacing a whole one: itself, a piece earlier.

**Cause.** Any content of no known format counted as possibly whole.

**Fix.** Not content of the very same size that begins with zeros. The cut file is still marked until its end has come.

**Test.** `TestReservedRoomIsNoWholeFile`, and `reports/download-in-pieces-is-held-and-gets-edquot`.
