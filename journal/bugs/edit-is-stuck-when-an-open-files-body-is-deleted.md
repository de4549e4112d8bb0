# Edit is stuck when an open files body is deleted

- **Case:** A program has an ordinary 64 MiB file open, and its stored copy is deleted beneath the mount. Another program changes one page, fsyncs and closes. The servers have every block, so the edit must reach the colleague.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** Not traced.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/device-stalls/edit-is-stuck-when-an-open-files-body-is-deleted`.
