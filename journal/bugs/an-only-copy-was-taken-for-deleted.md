# An only copy was taken for deleted

**Found by** models testing the operator's tools, and checking a record of random work.

## After a rollback and a dropped history

**How it showed.** A rollback lost two saves. Colleagues went on, and the history was dropped. The author's device then erased both, and said that it was up to date.

**Cause.** Its position had expired, and no living file contradicted it. That passed for proof that the histories were one.

**Fix.** A shard already keeps the memo of a dropped revision for 90 days. It now answers whether a position is shared, lost, or too old to tell. That takes no clock and no new format:
whatever has expired is earlier than the first date that has yet to ripen. A lost position is handled as any rollback is. If it is too old, the device quarantines
its own saves that are later than the last revision which both sides have, and that the servers do not retain.

Doing only the latter would have filled each absent author's quarantine after every `empty`, sent nothing again, and raised no alarm.

**Tests.** `TestADroppedHistoryHidesNoRollback`, `TestADroppedHistoryIsNoRollback`, `TestADeviceKeepsItsOwnWorkIfARollbackIsTooOldToTell`.

## After a lost index

**How it showed.** A file was moved to an ignored directory, which was then renamed. A rebuild deleted it, with no word.

**Cause.** It had the last name and the bytes of a revision, so it passed for a copy that was out of date.

**Fix.** That now also needs those bytes to have been in a directory that once had that path, and a file that this device did not itself delete for everyone.

**Tests.** `TestALostIndexErasesNoPrivateFileThatEqualsARevision`, `TestALostIndexKeepsNoOutdatedFileOfADirectoryThatWasMovedOrDeleted`.

**Cost.** A rebuild reads the whole history once if a directory with outdated files has moved. After over 90 days away, a device may quarantine saves of its own that had simply expired.
