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

## Still open

Each has a marked script there. That test also shows an older fault, with a client that is not root: a job that has made a backup stays stale though it reads the file through a pipe.

- **Separate commands.** Typed at a prompt, the copy and the deletion are two jobs, and so they are after a restart of the client. Letting any old copy undo any deletion would bring back what people delete after a backup.
- **Other copiers.** Python's `copytree` in a child and `cp -al` are not seen to copy. A file that a colleague adds was never read, so it goes too.
- **A check before the swap,** such as `diff -r site site.new | wc -l`, counts as a reading of the edit.
- **A held file.** If `site.new/page` is held, the swap deletes the good page for everyone, and its successor never comes. The two are different files, and the directory's move has left before the deletion, so nothing ties them. A fix must keep the path that each moved file has left. Not tried.
