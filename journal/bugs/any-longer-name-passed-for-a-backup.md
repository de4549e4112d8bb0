# Any longer name passed for a backup

**Found by** a tester, a model, reading ea119d58.

**How it showed.** A stale `mv report report-approved` replaced a colleague's unread copy, with no conflict copy or mark.

**Cause.** An outdated backup may be replaced unread, and any name that began with the original's counted as one.

**Fix.** The rest of the name must be `~`, a word such as `bak`, or digits, as Blender's are.

**Test.** `issues/backup-names`.
