# Nobody was told when every server was rolled back, and removed members got back in

- **Found by:** A model reading the manual's limits. Writing the test showed the second part.
- **Showed as:** Every server's directory was put back from a copy. Devices sent their work again, and `cluster status` was clean. A member who had been removed since the copy read new files.
- **Cause:** [The witnesses](012-rolled-back-disks.md) went back too. Devices noticed and told nobody, and handed back their restrictions only if the servers announced a restore.
- **Fix:** A device that finds a folder's log lost, with no fork or restore to explain it, reports that beside its incidents. The cluster keeps one alarm, in the first device's name, and takes later reports of anything from before then for the same event.
  A gateway takes back any list of restrictions that is not the servers' own. A signed decision that they lack, from their own history, proves a rollback: the control group then numbers itself as after a recovery, so that new decisions outrank the lost ones.
- **Rejected:** Stopping a shard, or collection, on a device's word. One sick device could then stop saves or fill the disks for everybody.
  Nor is there anything for collection to spare. A block server keeps its witness beside its packs, so one with blocks from over two seconds past the metadata stops the shard, and deletes nothing. Blocks from within those seconds have no name on any server, and a device that sends its work again uploads what the servers lack.
- **Left:** The servers cannot know before a device that saw the lost history connects. No fork is recorded, so work is sent again by its times alone. All that a restore forgets is forgotten.
- **Cost:** A key and a command in control format 3. 64 bytes in a hello, and one more call for a device that was away during a decision in its folders. Servers of the last release list the report as that device's incident.
- **Tests:** `TestTheOperatorHearsThatEveryServerWasRolledBack` and `TestARemovalOutlastsTheRollbackOfEveryServer` in `test/backup`, and `rollback_test.go` in `internal/meta/control`.

A model testing the fix rolled the servers back to before a recovery, and no alarm came: the device's own fork seemed to explain the loss. A restore number lower than the one that the device knows now counts too. `TestTheOperatorHearsOfARollbackToBeforeARecovery` shows it.

If only the data directories went back to before a recovery, the settings kept the newer map, and the servers went on as after a recovery with no alarm. A map that is newer than the stored one, with no new era, now raises it in the server's own name.
That needs no device, and covers a rollback past any change of servers. `TestServersWhoseDataGoesBackPastARecoveryRaiseTheAlarmThemselves` shows it.
