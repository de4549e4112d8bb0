# Offline work goes wrong after every server is put back from a cold copy

- **Who found it:** a model testing the latest fixes.
- **How it shows:** a device edits or renames, offline, a file that was last saved after the copy. The edit becomes a conflict copy, the rename is dropped, and some saves are refused and quarantined. 80 of 250 stories ended wrong, and none after a restore.
- **Cause:** a queue is held only if the welcome says that there was a restore. Here it does not, so ops leave with lost parents before the subscription finds that the histories differ.
- **Tried:** in `noteRestore`, holding the queue until `confirmHistory` also for a folder that was away and has ops queued. The test then passes. It puts a question ahead of every reconnection's first commit, and stalls the folder if that is never answered, so it needs the network tests and a tester first. There was no time for those.
- **Fix:** each commit names its device's cursor, and a shard whose log lacks it refuses the commit as after a restore. That needs no round trip, and one read of the log if the device is behind the head. A cursor that has expired proves nothing, and passes.
  An op that was answered, and not yet seen in the log, lies past the cursor. So it is asked again on each new connection.
- **Tests:** `rolled_back_servers_test.go` in `internal/device/files`, and `TestOfflineWorkOutlastsTheRollbackOfEveryServer` in `test/backup`.
