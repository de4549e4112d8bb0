# Restoring a link over a file wedged that name on every device

- **Who found it:** a model testing names and commands.
- **How it showed:** `vouch restore` exited 0, no device showed the link, and each later save of the name became a conflict copy.
- **Cause:** the restore wrote a link's revision to a file's id. The shard allowed that, and devices skipped it for good.
- **Fix:** the restore deletes the file and creates a new one in one commit. The shard refuses a change of kind. A device that meets one in an older log shows it, and keeps its unsent work as a conflict copy.
- **Cost:** shard format 5. A device that has already skipped such a revision catches up at that name's next revision, which `vouch restore` makes.
- **Tests:** `TestALinkIsRestoredOverAFileAndBack`, `TestAFileCannotBecomeALink`, `TestAFileThatAnOlderShardMadeALinkIsShownAsOne`.
