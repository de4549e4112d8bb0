# A restore undid an absent author's deletion and move without a word

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** Ana deleted one file and moved another after the backup, and left. After the restore Ben had both as they were, and nothing said so.
- **Cause:** only lost content was reported, by its copy in quarantine.
- **Fix:** a device that saw the change names the file in `status`, until that next changes or for 14 days. It does not repeat the change: it cannot know what followed, and the restore may have been made to undo it.
- **Tests:** `TestAColleaguesDeletionAndMoveThatARestoreUndidAreNamedUntilTheyAreSentAgain`, `restore-undoes-an-absent-authors-deletion-unsaid`.
