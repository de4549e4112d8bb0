# `empty` deleted a locked file if the administrator had the holder's name

**Found by** a model testing the operator's tools.

**How it showed.** The device `ana` held a lock, and the administrator `ana` emptied the folder.

**Cause.** An administrator committed under a bare name, which the shard took for the device. That device also took the revisions for its own work.

**Fix.** An administrator's revisions are by `NAME (administrator)`, which no device can be called.

**Cost.** `vouch log` shows the longer name.

**Test.** `TestAnAdministratorsDirectory`.
