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

## A renumbering looks the same

Another model ran ordinary work beside the last release. `mv 20 30; mv 10 20` makes `10` the successor of `30`, however old both are, and so does trading two names.
For an hour `rm 30/x` was then undone, `gzip 30/x` left both files, and a worker's finished job came back from a spool whose replacement had a `.keep`. The release let all of those stand.

**Fix:** a command that names only that file deletes it, since its directory is not being cleared away.

| Weighed | Why not |
|---|---|
| Spare files only from a program that has listed the directory | The kernel keeps listings, so we do not hear of most |
| Bring them back only when the directory itself goes | It is exact, but needs a stored list of deletions that ends by time. Not built |
| Excuse any file that the command names | `rm site.old/*` names them all |
| Undo the rule | A needless return is told, and costs a second deletion. A swap lost an edit in silence |

- **Wrong at first:** comparing whole paths. A user's client cannot see a hidden program's working directory, so it failed with `-as-user`.
- **Cost:** a swap loses the edit again if the old files are deleted one to a command, as by `find -exec rm {} \;`, or by a wildcard that matches only that file.
- **Left:** `rm 30/x 30/y`, and a program that is not given the name, such as a file manager.
- **Test:** `TestARenumberedDirectoryIsNotTakenForOneThatIsSwappedOut`, which is marked for the first of those.

## Across a restart

The places that directories had left, and their successors, were only in memory, so a restart between two steps took the edit again. The last 1,024 of each are now in the index too, and a start drops those that are over an hour old.
Shared memory would have done for the client, but not for the machine. A directory's rename writes to the index anyway, and now adds one or two rows of 41 bytes.

## Still open

- **Deleting first,** as in `rm -r site; mv site.new site`, by another job than the one that copied. Nothing has shown a successor when the deletion leaves. Letting any old copy undo any deletion would bring back what people delete after a backup.
- With a client that is not root, a job that has made a backup stays stale though it reads the file through a pipe.
