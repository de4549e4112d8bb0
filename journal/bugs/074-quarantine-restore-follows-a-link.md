# `quarantine restore` wrote through a colleague's link

**Found by** a model testing the commands with odd input.

**How it showed.** A colleague moved a directory to a file server and left a link. Restoring a torn save of a file in it replaced the file server's copy, which has no history.

**Cause.** The item's old path was joined to the mount and opened like any path.

**Fix.** A restore to the old path is refused if a link stands where that path had a directory, wherever it leads, and a tree is not restored over anything. `vouch restore` no longer takes what it finds through such a link for the deleted file.

**Cost.** None.

**Tests.** `TestAnItemIsNotRestoredThroughALink`.
