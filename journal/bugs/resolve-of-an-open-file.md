# `conflicts resolve` erased the commits of an open file

**Found by** a model testing the device client.

**How it showed.** It exited 0, and the rows were in no file, revision or quarantine item.

**Cause.** It renamed or removed a side with no look at what that held.

**Fix.** It refuses a side that it would remove or rename while that is held or open for writing.

**Cost.** A program that opens the file between the check and the rename is not seen.

**Test.** `TestResolveLeavesAFileThatIsBeingWritten`.
