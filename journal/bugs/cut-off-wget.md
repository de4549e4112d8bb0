# A download that wget or aria2c gave up replaced the good file

**Found by** a model testing the client with a web server that dies.

**How it showed.** Both exited with an error, and the half file reached everyone, 6 times of 6.

**Cause.** wget closes the file and sleeps for a second before it retries, which counted as rest. aria2c writes `NAME.aria2` as it gives up, which counted as going on to other work.

**Fix.** wget's file is held if wget sleeps on for 0.9 s and has not dated it, which it does only to a whole one. A retry that appends releases it. aria2c's waits 250 ms whatever else it writes, and is held while its control file stays.

**Cost.** With a server that sends no `Last-Modified`, `wget --wait` or a slow next address holds a whole file. A download that aria2c resumes needs `accept`, since it writes in place.

**Test.** `TestADownloaderThatRetriesOrKeepsNotesPublishesNoHalf`, and five stories in `TestJudge`.

**With several addresses,** wget's exit code may be about an earlier one, so a file that it has dated now syncs. One that is cut off with no tries left still syncs if wget goes straight on to the next: it is
closed undated, like a whole page from a server that gives no date.
