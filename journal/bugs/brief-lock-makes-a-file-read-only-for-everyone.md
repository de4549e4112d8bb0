# Brief lock makes a file read only for everyone

- **Case:** A program opens a file while a colleague has its lock, and saves after the lock has ended. The mode that only showed the lock syncs, for good.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `attrOf` (device/files/nodes.go) hides the write bits, and the program copies that mode to its new file.
- **Fix:** A program that opened the file while it was masked cannot give it just that mode, by a save or a `chmod`. The last 16,384 such files are remembered, until the client restarts.
- **What failed:** Doing so for any program's save. A tester found that `echo x >f; chmod 444 f` was then undone on any file that had ever been locked.
- **Open:** A program that only ran `stat` under the lock, and gives that mode back by a later `chmod`. The kernel answers most of those unseen. `issues/unwritten-content/locks-mode-still-syncs-when-it-is-put-back` is marked.
- **Test:** `TestTheModeThatShowsALockNeverBecomesTheFiles`.
