# A directory swap erased a colleague's edit

- **Who found it:** a model that tested the client. The sixth release has it too.
- **How it showed:** a script ran `cp -a site site.new`, edited the copy, and then `mv site site.old; mv site.new site; rm -r site.old`. A colleague's save in between was in no file, and nobody was told.
- **Cause:** a deletion answers to the copy that its own job has made, but copies were found by path, and the directory had moved. Any later copier, such as a backup, hid the job's copy too. So did a shell that became its last command, which then seemed to have no script.
- **Fix:** a file's copiers are also kept by its id, one for each of the last 8 jobs. The deletion is undone, so the edit stays in `site.old`.
- **Wrong guess:** that the file's last copier would do. The script's own check had read the file since.
  And that any filter counts as a copier. A second tester showed both errors of that: a worker's `tail | grep` brought its finished job back, and `diff -r | wc` hid the real copy.
  So only programs that copy count. We then let no look through a pipe end a copy, and a third tester's `tar cf backup in; cat job | gzip; rm job` brought its job back.
  Any later reading by the job now ends it.
- **Cost:** one more table in memory, of up to 16,384 files.
- **Test:** `TestAJobDeletesOnlyWhatItHasCopiedWhereverItHasMovedThat`, with five healthy jobs, and `issues/directory-swaps`.

## By the swap itself

That left separate commands, other copiers such as `copytree` and `cp -al`, a `diff` before the swap, a file that a colleague had added, and a successor that was held.
Each hid the copy in another way, so the rule that ended all five asks nothing about programs (`intent/swaps.go`). A directory that was made here, and is renamed into another's place, is that one's successor.
For an hour, deleting a file beneath the old one is undone once if it is a colleague's that came after the successor was made and differs there, or if the new file at its path is held.

- **Healthy twins, which stand:** an edit from before the successor was made, a spool that an empty directory replaces, and a directory that is only moved away.
- **Cost:** whoever merges a colleague's edit by hand, or goes back to an older copy on purpose, deletes the old directory twice. Each directory that is made here stores its time, in 10 bytes.
- **Weighed:** excusing a file that has been read since. `diff -r | wc` reads it, and tells nobody what it says.
- **Wrong at first:** dating a directory by its ctime, which `mkdir` does not store and `chmod` moves. Its time of arrival would have made its files look new to programs that had searched for them.
- **Test:** `TestADirectorySwapSparesWhatItsSuccessorNeverHad`.

## Still open

- **Deleting first,** as in `rm -r site; mv site.new site`, by another job than the one that copied. Nothing has shown a successor when the deletion leaves. Letting any old copy undo any deletion would bring back what people delete after a backup.
- A restart of the client between the swap and the deletion forgets the successor.
- With a client that is not root, a job that has made a backup stays stale though it reads the file through a pipe.
