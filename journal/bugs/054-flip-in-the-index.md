# A flipped bit in the index's table, or in a draft's record, left with the next save

**Found by** a model reading the journal for what was left open.

**How it showed.** By reading: the table has a file's name, size and attributes for months with no check. A draft's record had a sum, but a restart took that afresh from whatever a rewrite of the journal had stored.

**Cause.** Both were trusted because they were in memory.

**Fix.** Each page of the table has a CRC-32C, tested whenever the page is used. One flipped bit is located from it and put back, with no notice; worse damage ends the client. A draft's running sum is now part of its record.

**Cost.** A CRC of up to 2 KiB for each look at the index, two for a change, and 8 bytes a page. A new field in the journal of drafts, which older ones lack and get at the next start. The table's own pointers and search keys are still unchecked.

**Test.** `TestABitThatFlipsInTheTableIsPutBack` and `TestAFlipInARecordOutlastsARewriteAndARestart`.
