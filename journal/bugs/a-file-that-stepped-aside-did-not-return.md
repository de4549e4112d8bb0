# A file that stepped aside did not return

- **Who found it:** the fleet's checker, once in the day's run and once at the peak, as a conflict copy without cause. Only the day's was traced, and it could not be repeated.
- **How it was repeated:** four devices in one folder, with one save in five a rename, and a round trip of 1 s for two of them and 20 ms for the others. It showed in one run of six. With the same round trip for all it did not, in four: the colleague must overtake twice.
- **Cause:** a device's rename or creation waits to be sent. A colleague's file takes that name, so the device's steps aside, under a conflict name that only it sees. The colleague's moves on, and the waiting op then wins the name after all. A program that had read the device's file and saves under that name meanwhile makes a new file, which collides with the one that it was made from. Nothing is lost.
- **Fix:** the file takes its name back as soon as the servers have nothing else there, whether it was renamed or created. It counts as moved by sync, so a reader of the other file does not replace it. The name is read from its waiting ops, so nothing more is stored.
- **Left:** a save that is made while the colleague's file is still there, as on the day. That one replaces something unread, for all that its device can know.
- **A second cause, open.** All orders of two appends, a creation, a deletion and a colleague's rename were tried. A copy came only if the created file had the renamed one's bytes, and was deleted less than a second before the appends were queued. The servers merge the two, and an edit of one must then not change both. Whether the fleet's had equal bytes was not checked.
- **Rejected:** excusing it in the checker. The copy is needless, and a user would say so.
- **Tests:** `TestAFileThatSteppedAsideTakesItsNameBackOnceThatIsFree` and its neighbours. `TestAnAppendFollowsARenameOntoAnEqualFileThatWasDeletedAtOnce` is marked.
