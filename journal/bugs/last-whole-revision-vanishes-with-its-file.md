# Moving the last whole revision onto its file destroyed both

**Found by** a model testing the fix for [going offline in mid-download](086-going-offline-took-a-whole-file-away.md), which caused it.

**How it showed.** Offline, `mv "cut (last whole revision).mov" cut.mov` failed and left neither name, and the deletion synced. So did `install`, `cp --remove-destination`, and `rm cut.mov` before the `mv`. History kept both revisions.

**Cause.** The stand-in was a view of its file's entry, and went with it. `mv` answers EXDEV by deleting its target before it opens its source.

**Fix.** A call on one name no longer takes the other away. When a program deletes, moves or replaces the file, a stand-in that anybody has listed or looked up becomes an ordinary file in the same transaction,
with the same inode number and bytes. It also shows its real mode now, since `mv` and `rsync` had made the file read-only for everyone. Twenty-three commands were tried on the real programs, through a kill and a reconnection.

**A second find.** A model testing the client read the stand-in and saved under the real name, which replaced the colleague's newest revision with no conflict copy. Reading it had recorded nothing. It now counts as reading
that old revision of the file. Deleting the file, or moving another over it, once the stand-in has been seen, loses to the newest revision too, as it would have if nothing had peeked.

**Rejected.** Treating only the rename specially leaves the other commands. Refusing to delete the file fails ordinary work. Keeping the stand-in in memory loses it at the next start or connection.

**Cost.** Who deletes or moves only the partial file offline gives everyone the stand-in as a new file, and a deleted one comes back once. No bytes are copied. Writing over the file in place sends the stand-in to history, and [is a conflict copy](a-failed-reading-counted-as-one.md).

**Tests.** `TestWorkOnTheLastWholeRevisionDoesNotReplaceTheNewest`, `TestTheLastWholeRevisionOutlivesItsFileOnceSeen`, `…KeepsItsNameOnceSeen` and `…GoesWithItsFileIfNobodySawIt`. `…FollowsItsFile` demanded the fault, and now deletes both names.
