# Two devices got the lock of one path, a lock left a renamed file, and one on a link kept nobody out

**Found by** models testing names and everyday programs.

| How it showed | Cause | Fix |
|---|---|---|
| A device with a backlog ran `vouch lock shot.blend`, and locked the file that had since become `shot-v1.blend`. A colleague's lock of the same path succeeded too | The path was resolved before the log was read | The path is resolved again once the lock has brought the device up to date. If it names another file, the new lock is released and that one is locked |
| Offline, a holder renamed its file and an hour later made a new one at the old name. The lock jumped to the new file | The minute in which a refilled name counts as a save was measured between commits, which offline are sent together | Format 5 measures it between the saves |
| `vouch lock latest.psd` locked a symbolic link, and colleagues wrote through it | A lock is on a name | It is refused. Locking the target was rejected, since the link can be pointed elsewhere under the lock |
| Behind an upload, a device renamed a file to `final.psd` and locked that. A colleague made a `final.psd` and locked it too | `lock` awaited the queue only for a new file | It also awaits a queued move of the file, or of a directory above it |
| A listed file whose rename was queued could not be opened for writing after a colleague's save | The open waited for the servers' place and attributes, as well as their content | It waits for the content alone |

**Cost.** A link can no longer be locked. A lock on a path that a queued move made waits for the queue.

**Tests.** `TestALockIsOnTheFileThatHasThePathOnTheServers`, `TestALockFollowsItsHoldersChanges`, `TestALinkCannotBeLocked`, `TestALockBehindAnUploadIsOfAPathThatTheServersKnow`.
