# The evidence that comes after a save was forgotten

- **Found by:** Models testing the client, and trying the faults that this journal admitted.
- **Showed as:** Half files, and stale editors' saves, reached colleagues with no mark after a restart, a crash, a full list or a timer.

| What was forgotten | When | Now |
|---|---|---|
| The watch on a save's programs | At any restart | A row in the index. The next run watches on, or marks the save if they have gone |
| | Past 256 saves | Up to 4,096, by the client's descriptors. One that makes way is marked |
| | After 250 ms, for a picture; always, for another format with an end | A failure that was seen marks any format |
| | After a minute, or at the program's next file | Only if the file did not shrink. A log, or a file that is appended to, is no next file |
| | When the file was moved over another | The row follows its inode |
| That a synced and closed file was still open, or that `dd` was failing | In a crash within 500 ms | The close stores a reason to mark it, which the verdict removes. `dd`'s complaint is heard for a new file too |
| That a deleted new file may be a stump | In a crash within 250 ms | Its op carries a mark until its program's end is known |
| That a save was made from an open file | At any restart; for a copy of that copy | A row, and the copy's readers count as the source's |
| Which job left a held file | At any restart, past 64, or if its script ended before its marker was judged | A row, with which of the job's programs are scripts |
| The saves since one that may yet be held | Past 256 | Kept until that one's check has ended |
| A copier that owes a file | Past 16 copiers | Kept until its deletion is judged |
| A colleague's content that has left its path | At any restart, or past 16,384 paths | In the log of what programs know. It stays while a running program has missed it |
| The last copy of a file | At any restart | In that log |
| Other users' programs, once that log is lost | Always | Listed if `allow_other` is set |

- **Weighed:** Marking every followed save after a power cut. A program that is killed after its close marks only a file that shrank, so a stopped machine does the same.
  Marking every synced file whose release the client had not heard would mark healthy saves in any crash, so it takes a descriptor that is seen to be open.
- **Wrong turn:** Recording a reading before its copy was logged made a parent that only takes in a child's output a reader itself. An HDF5 file was then marked as unread.
- **Regressions, which a model found by attacking this fix:** A batch whose files were all appended to, or named like logs, never went on: a failure held all 20, and 904 of 5,000 healthy ones made way and were marked.
  One such file now goes on from another (`TestABatchGoesOnFromEachFileThoughAllLookLikeLogs`). A healthy `wget` had 15 of 20 undated pages marked while it still ran. Only its end counts now, and only through its next file
  (`TestAnUndatedDownloadIsMarkedOnlyIfItsProgramFails`). It is [now followed](seen-failures-were-excused.md) through any number.
- **Tests:** Those of `files/followed_test.go`, most with a restart, a crash and two hours put in; `TestASyncedFileThatIsStillOpenComesBackFromACrashMarked`; `TestOtherUsersProgramsAreListedIfTheyMayEnter`.
- **Cost:** A row written and deleted for each save whose program runs on. A look at the writer's descriptors for each close after an fsync. A healthy save with no fsync is marked if its program ends within the minute while no client runs.
  So is a failed batch's last good file, if that shrank.
- **Healthy work:** 24 jobs ran in one folder, beside a held file that had been read, with two hand-overs and two crashes between them: 14 of `TestEverydayProgramsSyncUnaided`'s, and 10 scripts that tolerate a failed step.
  Of their 775 names, the sixth release held, marked and copied none, and nor does this. All of `test/apps` passed before and after, with no expectation changed.
- **Tried, and left out:** Marking a failed step whatever its file's size. That ends five silent routes, but marked 3 of those 10 scripts, two of them loops whose last test is false. [A later rule](seen-failures-were-excused.md) does it.
