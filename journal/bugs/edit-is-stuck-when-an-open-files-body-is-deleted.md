# Edit is stuck when an open files body is deleted

- **Case:** A program has an ordinary 64 MiB file open, and its stored copy is deleted beneath the mount. Another program changes one page, fsyncs and closes. The servers have every block, so the edit must reach the colleague.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: the check reads through the open descriptor and finds the file whole, while the mirror finds no name and calls it damaged again. The edit now arrives, but `wait` fails until the file is closed.
- **Fix:** Open. None has been tried. Closing the descriptor would not do, since it may hold the only copy of an edit: the bytes must be copied back to their name.
- **Marked test:** `issues/device-stalls/edit-is-stuck-when-an-open-files-body-is-deleted`.
