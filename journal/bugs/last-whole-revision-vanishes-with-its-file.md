# Moving the last whole revision onto its file destroyed both

**Found by** a model testing the fix for [going offline in mid-download](086-going-offline-took-a-whole-file-away.md), which caused it.

**How it showed.** Offline, `mv "cut (last whole revision).mov" cut.mov` failed and left neither name, and the deletion synced. So did `install`, `cp --remove-destination`, and `rm cut.mov` before the `mv`. History kept both revisions.

**Cause.** The stand-in was a view of its file's entry, and went with it. `mv` answers EXDEV by deleting its target before it opens its source.

**Fix.** A call on one name no longer takes the other away. When a program deletes, moves or replaces the file, a stand-in that anybody has listed or looked up becomes an ordinary file in the same transaction,
with the same inode number and bytes. It also shows its real mode now, since `mv` and `rsync` had made the file read-only for everyone. Twenty-three commands were tried on the real programs, through a kill and a reconnection.

**Rejected.** Treating only the rename specially leaves the other commands. Refusing to delete the file fails ordinary work. Keeping the stand-in in memory loses it at the next start or connection.

**Cost.** Who deletes or moves only the partial file offline gives everyone the stand-in as a new file. No bytes are copied. Writing over the file in place still sends the stand-in to history, as any save does with the revision before.

**Tests.** `TestTheLastWholeRevisionOutlivesItsFileOnceSeen`, `…KeepsItsNameOnceSeen` and `…GoesWithItsFileIfNobodySawIt`. `…FollowsItsFile` demanded the fault, and now deletes both names.
