# A search or a restart let an editor publish an ignored file

- **Who found it:** a model that tested the client. The sixth release has it too.
- **How it showed:** Vim had an ignored file open. After a `grep -r` of 2,000 other ignored files, or a restart of the client, its undo file left with the old password. So did a script's `out.tmp`.
- **Cause:** which ignored files programs had opened was one list of 4,096 rows for them all, in memory.
- **Fix:** each program and job has its own set, which goes only some time after it has ended. One that is full may have opened anything. A start fills them again from the stored readings of running programs.
- **Not enough at first:** a model tester's script still leaked if its reader had ended, or the file had been replaced or deleted. So the directories are stored too, for each program and for the head of its job.
- **Rejected:** storing the names, since a build would log every open twice. And a limit of some thousands, past which every bundler's `*.bak` would stay here.
- **Cost:** up to four sums of 8 bytes for each ignored file that a running program has opened.
- **Tests:** `TestAProgramsWorkingCopyOfAnIgnoredFileStaysWhateverComesAfterItsReading`, `issues/copies-of-ignored-files`.
