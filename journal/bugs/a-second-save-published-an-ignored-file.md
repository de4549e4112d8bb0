# A second save published an ignored file

- **Who found it:** a model that tested the client. The sixth release has it too.
- **How it showed:** a program saved `show/db.cfg`, which rules in `show` ignored. A colleague renamed that directory and made another. The program saved to the same path again, and everyone got it.
- **Cause:** a new file stayed at an ignored one's path only if its program had read that.
- **Fix:** having saved it there counts too. For a backup's name it still takes a reading.
- **Wrong first try:** a file that was gone counted too. A model tester's report, which had been accepted and then deleted, was ignored again at its program's next save.
- **Tests:** `TestAProgramsNextSaveOfAFileThatWasAcceptedAndDeletedSyncs`, `TestASecondSaveOfAnIgnoredFileStaysThoughItsDirectoryWasRenamed`, `issues/copies-of-ignored-files`.
