# A copier that was interrupted between its unlink and its create deleted the file for everyone

**Found by** a model testing the fixes to finished saves.

**How it showed.** Ctrl-C in `install`, `unzip -o` or a `mv` from another disk, just after it had cleared the name. A moment later, the new file would have been torn and the old one kept.

**Cause.** A deletion waits for the name to be filled again, and then leaves, however its program has ended.

**Fix.** These programs delete a file that they have not read only to make another. If one has been killed or has failed when the wait ends, and the name is still empty in a directory that is still there,
the deletion is sent with a parent that the servers refuse, as after `gzip` of a held file. Doing that for every program would bring back the last files of an interrupted `rm -r`.

**Cost.** One more look at `/proc` for each deletion of a synced file. Offline, the file comes back only on connecting, and a new one that is made under its name meanwhile is a conflict copy.

**Left.** git, which also deletes on purpose and has the content. A copier that stalls between the two steps for over 400 ms, or is cut off with the client.

**Test.** `TestACopierThatIsCutShortAsItReplacesAFileDeletesNothing`, `TestAFileThatIsMovedOutIsDeletedThoughItsMoverFails`. The real `install` was interrupted at its unlink by `strace`.
