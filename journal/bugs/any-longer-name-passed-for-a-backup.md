# Any longer name passed for a backup

**Found by** a tester, a model, reading ea119d58.

**How it showed.** A stale `mv report report-approved` replaced a colleague's unread copy, with no conflict copy or mark.

**Cause.** An outdated backup may be replaced unread, and any name that began with the original's counted as one.

**Fix.** The rest of the name must be `~`, a word such as `bak`, or digits after an extension of letters, as Blender's are.

**Wrong turn.** For a while digits counted after any name, because a test had named its scene without an extension. A model tester then replaced a colleague's unread `take12` with `take1`.

**Tests.** `issues/backup-names`, `TestAStaleMoveReplacesNoColleaguesFileWithAnotherNumber`.
