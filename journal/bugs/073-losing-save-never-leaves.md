# A losing save never left, with `wait` 0

**Found by** a model testing names and conflicts.

**How it showed.** A program had a file open when a colleague saved or deleted it, and then saved with fsync. If a later rule matched the name, its conflict copy was ignored. If the file had a link in an ignored snapshot, the save went only there.

**Cause.** The copy was judged as a new file. An inode that kept another name forgot the one that it had lost.

**Fix.** An entry that takes up a synced file's inode is marked, until its first op, as continuing it, and no rule applies. A handle that can write remembers a synced name that is taken from its inode, and its draft becomes a conflict copy of that name as well.

**Cost.** A program that had opened the other link makes a needless conflict copy, since the kernel does not say which name was opened.

**Tests.** `TestTheLosingSaveOfASyncedFileLeavesWhateverTheRulesSay`.
