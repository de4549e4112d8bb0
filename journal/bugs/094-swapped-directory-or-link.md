# An editor overwrote another file after a colleague swapped directories or retargeted a link

- **Who found it:** a model testing names and commands.
- **How it showed:** after `mv current 2026; mv next current`, or `ln -sfn v2 latest`, a save to the editor's path replaced a file that it had never read.
- **Cause:** only a move of the file itself made content the colleague's, and the kernel resolves links, so records hold resolved paths.
- **Fix:** records are dated, and the table remembers which paths sync's changes of links have joined. Before a call is judged, a file that came behind a known path since the record was made becomes the colleague's.
  Looking for the same mistake showed that the mark was lost when the content came back after the first conflict copy, for a plain move too, so that the second save overwrote. It is now kept.
- **What was rejected:** marking every file under a moved directory makes two local programs conflict whenever a colleague renames a project. Asking who read the link does not work, since the kernel caches links.
- **Cost:** a program that read a link's old target by its real path, before the change, is also stale on the new target. The file of what programs know has dates and links in bytes that were zero; older entries read as oldest.
- **Test:** `TestAFileThatAColleaguePutsBehindAKnownPathIsTheirs`.

## A save by rename

- **Who found it:** a model that checked a record of clients.
- **How it showed:** after a colleague swapped two directories, an editor's first save by rename replaced a file that another program on its own device had written.
- **Cause:** a rename takes its target's name before it is judged, so the target had no directories, and none had brought it there.
- **Fix:** a file's directories are those of the place that it last had.
- **Test:** two more plays of `TestAFileThatAColleaguePutsBehindAKnownPathIsTheirs`. The older ones saved in place first.

## Links

- **Who found it:** the seeded search, once it drew changed links and the device's own files too (`TestRandomPlaysAfterADetourDestroyNothingUnread`): 36 of its first 2,000 plays.
- **How it showed:** a program that saved a link's former target, and then saved through the link, replaced the new target unread. And a stale program overwrote a colleague through a hard link that it had just made.
- **Cause:** any later record at the old path counted as knowing of the link's change. A draft was judged for only one of its inode's names.
- **Fix:** a changed link binds whoever had known the path before it changed. Each name of an inode is judged as the save ends.
- **Cost:** none in format: the date is in a field that a record's entry left empty.
- **Test:** `TestAStaleProgramOverwritesNothingByAnotherName`.
