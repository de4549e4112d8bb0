# A moved file came back when its copy was deleted

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a script moved a project to another folder and deleted `.cache` there, or edited a moved file with vim. The original came back for everyone.
- **Cause:** the deletion first ended the copy's wait for `mv`. That counted as a save of it, which forgot the deletion, so the copy seemed lost.
- **Fix:** the wait ends before the deletion is noted.
- **Test:** `TestAnOriginalGoesIfItsWaitingCopyIsDeletedOrSavedAnew`.
