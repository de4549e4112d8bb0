# A copier that was interrupted between its unlink and its create deleted the file for everyone

**Found by** a model testing the fixes to finished saves.

**How it showed.** Ctrl-C in `install`, `unzip -o` or a `mv` from another disk, just after it had cleared the name. A moment later, the new file would have been torn and the old one kept.

**Cause.** A deletion waits for the name to be filled again, and then leaves, however its program has ended.

**Fix.** These programs delete a file that they have not read only to make another. If one has been killed or has failed when the wait ends, and the name is still empty in a directory that is still there,
the deletion is sent with a parent that the servers refuse, as after `gzip` of a held file. Doing that for every program would bring back the last files of an interrupted `rm -r`.

**Cost.** One more look at `/proc` for each deletion of a synced file. Offline, the file comes back only on connecting, and a new one that is made under its name meanwhile is a conflict copy.

**A copier that stalls** is one whose last act was the deletion. That waits for up to 5 s, and is then undone. Waiting for ever would hide a colleague's save of the file. Undoing every deletion of a copier that still runs
would undo those of an incremental `tar`. One that goes on later finds the name taken, and fails aloud or deletes it again.

**One that is cut off with the client** is known by the field that names the run of the machine after a power cut. For a copier it names the run of the client.

**Left, and [since fixed](a-failed-jobs-deletion-stood.md).** git, which also deletes on purpose and has the content.

**Test.** `TestACopierThatIsCutShortAsItReplacesAFileDeletesNothing`, `TestACopierThatStallsOrLosesItsClientDeletesNothing`, `TestAFileThatIsMovedOutIsDeletedThoughItsMoverFails`. The real `install` was interrupted at its unlink by `strace`.
