# `restore load` exited 0 on a cluster that it had not loaded

**Found by** a model testing the operator's tools.

**How it showed.** To start a restore over, the administrator emptied the new metadata servers and ran `cluster recover`. `restore load` and `restore open` then exited 0, and the cluster had no folder.

**Cause.** A running server answers every load with success, so that the command can be repeated. Nothing checked what it was running with.

**Fix.** A loaded shard begins at the restore's epoch, which the command already asks for. It fails on a shard that is below it. A load that fails also takes back the note that an earlier one finished.

**Cost.** None.

**Test.** `TestALoadFailsOnServersThatRunWithoutTheBackup`.
