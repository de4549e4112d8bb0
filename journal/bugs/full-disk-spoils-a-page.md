# A disk that filled for a moment destroyed a database's earlier commits

**Found by** a model testing the device client.

**How it showed.** A log was called damaged and went to quarantine, a SQLite file gave I/O errors, and `accept` of an LMDB file took all its commits back.

**Cause.** A write replaced an unsynced page in place, and then found no room for its new sum, or for its later pages. The page then matched no sum.

**Fix.** Pages that take room are written first. Once a page has been overwritten its record holds, in memory if need be, though the call still fails.

**Cost.** A write that both overwrites and extends takes two system calls.

**Test.** `TestAWriteThatFindsNoRoomLeavesEveryPageReadable`.
