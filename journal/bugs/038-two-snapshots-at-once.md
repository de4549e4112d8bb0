# A member that was removed and added again lacked files for good

**Who found it.** A model testing delivery.

**How it showed.** A device that stalled in its first snapshot, and was removed and added again meanwhile, never showed up to ten new files. `wait` exited 0.

**Cause.** A folder's follower was cancelled and not waited for. With its last page in hand it went on, took the newer snapshot's files for deleted, and the newer one then moved the cursor past them.

**Fix.** A folder's follower begins only once the one before it has returned, whatever replaced it: a welcome, an error or a rolled-back log.

**Cost.** The new snapshot waits for the old one's last page to be applied.

**Tests.** `TestAFoldersSnapshotsNeverOverlap` (`device/syncer`).
