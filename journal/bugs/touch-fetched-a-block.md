# `touch` of a file on demand waited for the block servers

**Found by** a tester, a model. It came with `7a3eb573`.

**Cause.** Every open for writing fetched the first block, since a file without a header was taken for a database.

**Fix.** No database's program opens its file only to write. Such an open fetches nothing, and does not make the file a database. One that also reads still fetches, as its first read would.

**Test.** `TestAFileOnDemandThatIsOpenOnlyToWriteNeedsNoHeader`.
