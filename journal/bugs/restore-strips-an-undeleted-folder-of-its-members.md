# Restore strips an undeleted folder of its members

- **Case:** A folder is deleted by mistake after the backup, undeleted, and given its members again. A plain restore leaves it with none, though the backup and the lost cluster both had them, so their later work is not sent again.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: The repeated deletion ends the grants without a ceiling, so `meta/control/restrictions.go` later stores "none" as that.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/failing-restores/restore-strips-an-undeleted-folder-of-its-members`.
