# A server added after a restore took up the lost cluster's disk

**Found by** a model testing the operator's tools.

**How it showed.** A surviving machine was added to the restored cluster with its data directory. Raft took its entries for its own, and files vanished whenever it led.

**Cause.** A restored cluster shares its authority with the lost one, so a store is told apart by the restore's number. Only founders had that.

**Fix.** `server add` writes the number into a metadata server's settings directory, as the file `restored`, and the store is checked against it. A directory without the file opens its store as before, so servers that were added earlier keep their disks.

**Cost.** One more file. `server add` must be run with this release.

**Test.** `TestAServerAddedAfterARestoreRefusesAnEarlierDisk`.
