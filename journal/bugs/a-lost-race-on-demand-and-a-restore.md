# A save that lost a race, in a folder on demand, is lost in a restore

- **Showed as:** A save loses a race, and its device goes offline while that still shows under the original's name. A restore loses the conflict copy. The save is then nowhere.
- **Found by:** `TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders`, which steps around it. Without that, 4 of 1,500 seeds failed, 47 and 55 among them.
- **Cause:** On connecting, the device follows what it had heard in the lost history, before the snapshot comes. On demand, that drops the loser's bytes and leaves the copy to the servers.
- **Wrong guess:** That the winner's download overwrote it. A test of that never failed in 420 runs, since the copy is made from the file here. The test now evicts first, and fails every time.
- **Tried:** Rescuing a file whose revision is known but not yet shown, and having the snapshot wait for local copies. Seeds 47 and 55 still failed.
- **Tried, and not tested enough to land:** While a folder's history is unconfirmed, leaving no whole file and no own conflict copy on demand. With the first, that mended seed 47. Of 3,000 seeds 7 still failed, each after a wipe or a rollback, which announces nothing.
- **Lead:** Take a history for unconfirmed from each connection until its first update.
- **Marked test:** `TestASaveThatLostARaceOutlastsARestoreOfItsCopy`.
