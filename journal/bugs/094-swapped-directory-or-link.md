# An editor overwrote another file after a colleague swapped directories or retargeted a link

- **Who found it:** a model testing names and commands.
- **How it showed:** after `mv current 2026; mv next current`, or `ln -sfn v2 latest`, a save to the editor's path replaced a file that it had never read.
- **Cause:** only a move of the file itself made content the colleague's, and the kernel resolves links, so records hold resolved paths.
- **Fix:** records are dated, and the table remembers which paths sync's changes of links have joined. Before a call is judged, a file that came behind a known path since the record was made becomes the colleague's.
  Looking for the same mistake showed that the mark was lost when the content came back after the first conflict copy, for a plain move too, so that the second save overwrote. It is now kept.
- **What was rejected:** marking every file under a moved directory makes two local programs conflict whenever a colleague renames a project. Asking who read the link does not work, since the kernel caches links.
- **Cost:** a program that read a link's old target by its real path, before the change, is also stale on the new target. The file of what programs know has dates and links in bytes that were zero; older entries read as oldest.
- **Test:** `TestAFileThatAColleaguePutsBehindAKnownPathIsTheirs`.
