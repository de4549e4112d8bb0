# A client that started on a full xfs disk took no commands

**Found by** a tester, a model.

**Cause.** The disk had no room for the socket, so `vouch evict`, which makes room, could not reach the client.

**Fix.** The client then also listens in a directory in `/dev/shm`, named by the state's device and inode. A caller uses that only if it is private to the state's owner. The usual socket still comes once there is room, for callers in other containers.

**Test.** `TestCommandsGoOnlyToMemoryThatIsPrivate`, and `conceded/no-commands-on-a-full-xfs-disk`.
