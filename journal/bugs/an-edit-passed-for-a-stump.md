# An edit that was deleted at once passed for a stump

- **Who found it:** the independent check, with the fresh seed 9115, an hour after the rule for stumps that their writers delete. No release had it.
- **How it showed:** a program read a file, edited it, and deleted it 1 ms later. The edit was neither in history nor in quarantine.
- **Cause:** the deletion came while the save waited for its program's fate, and any such unsynced save was dropped. A busy machine hid it.
- **Fix:** the rule leaves out a program that has itself read or saved the file.
- **What is left:** a new, unsynced file that a healthy program deletes at once looks just like a failed tool's, and is in no revision.
  The check demands that one too. It makes one only if its offline user picks a file that is absent, and then draws a deletion.
- **Test:** `TestAnEditThatItsEditorDeletesAtOnceIsInHistory`. Both cases failed before.
