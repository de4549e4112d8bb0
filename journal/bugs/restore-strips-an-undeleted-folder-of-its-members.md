# Restore strips an undeleted folder of its members

- **Case:** A folder is deleted by mistake after the backup, undeleted, and given its members again. A plain restore leaves it with none, though the backup and the lost cluster both had them, so their later work is not sent again.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** The repeated deletion ends the grants without a ceiling, so `meta/control/restrictions.go` later stores "none" as that.
- **Fix:** Of the lost decisions on one matter only the last is followed, so a deletion that was taken back is never repeated. What it caused is logged by itself.
- **Test:** The scripts `restore-strips-an-undeleted-folder-of-its-members` and `late-repeat-revokes-and-removes-what-came-since`, which had the same cause.
