# A save that lost a race, in a folder on demand, was lost in a restore

- **Showed as:** A save loses a race, and its device goes offline while that still shows under the original's name. A restore loses the conflict copy. The save is then nowhere.
- **Found by:** `TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders`. 4 of 1,500 seeds failed, 47 and 55 among them.
- **Cause:** On connecting, the device follows what it had heard in the lost history, before the snapshot comes. On demand, that drops the loser's bytes and leaves the copy to the servers.
- **Wrong guess:** That the winner's download overwrote it. A test of that never failed in 420 runs, since the copy is made from the file here. The test now evicts first, and fails every time.
- **Tried:** Rescuing a file whose revision is known but not yet shown, and having the snapshot wait for local copies. Seeds 47 and 55 still failed.
- **Tried, and dropped:** While a folder's history is unconfirmed, leaving no whole file and no own conflict copy on demand. With the first, that mended seed 47. Of 3,000 seeds 7 still failed, each after a wipe or a rollback, which announces nothing.
- **Fix:** The conflict copy takes over the loser's bytes in the step that shows the winner, on demand or not. It is then a save like any other, which only an eviction with proof drops. That needs no guess at whether the history is confirmed, and no copying that could race the snapshot.
- **The seeds after a wipe** had another cause. The wipe kept the loser, dropped the entry of its copy, and left the folder without a cursor. Such a folder now replaces no whole file on connecting until its snapshot has judged it, and that rescues the device's own content though the winner is known.
- **Wrong on the way:** Rescuing anybody's content so. A snapshot that a crash repeated then kept it twice.
- **Cost:** A conflict copy of one's own save stays on the disk until it is evicted.
- **Tests:** `TestASaveThatLostARaceOutlastsARestoreOfItsCopy`, and the seeded test, which no longer leaves out devices that are behind.
