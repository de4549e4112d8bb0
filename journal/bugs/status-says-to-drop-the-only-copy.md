# After a restore, `status` said to drop the only copy of a file

**Found by** a model testing the operator's tools.

**How it showed.** `status` ran while a device was setting aside what the servers had lost. From then on it said that they had that content again, and that the copy could be dropped.

**Cause.** The item was compared with the lost revision, which the device had not yet replaced, and the verdict was kept. A second restore made a kept verdict wrong too.

**Fix.** Only the item's hashes are kept. They are compared each time, and not at all until it is known what the servers lost.

**Cost.** Once the file is edited again, `status` goes back to offering both commands.

**Test.** `TestTheOnlyCopyIsNeverCalledNeedless` shows the kept verdict. The window while items are set aside is shown only by the tester's script.
