# Late failure is forgotten once its file is appended to or copied

- **Case:** Two programs each save a third of a file, and fail 6 s later. Meanwhile a line is appended to one file, and the other is copied over a good one.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Sealed` and `Store` end the following at any later save of the inode, even one that keeps its bytes; only a draft has heirs, and a followed save has none.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/forgotten-evidence/late-failure-is-forgotten-once-its-file-is-appended-to-or-copied`.
