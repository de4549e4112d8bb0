# Brief lock makes a file read only for everyone

- **Case:** A program opens a file while a colleague has its lock, and saves after the lock has ended. The mode that only showed the lock syncs, for good.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `attrOf` (device/files/nodes.go) hides the write bits, and the program copies that mode to its new file.
- **Fix:** A program that opened the file while it was masked cannot give it just that mode, by a save or a `chmod`. The last 16,384 such files are remembered, until the client restarts.
- **What failed:** Doing so for any program's save. A tester found that `echo x >f; chmod 444 f` was then undone on any file that had ever been locked.
- **Second fix:** The kernel no longer keeps a masked mode, so a `stat` counts as an open does, and for a shell that takes in its output. And the mount had never said whose `chmod` it was, so only the simulated tests saw that part work.
- **What failed then:** Counting it for every shell of its job. A tester found that a script which had run `ls -l` could never make the file read-only. Nor is a `chmod` changed now while the last save is a colleague's.
- **Cost:** Each `stat` of a file that a colleague has locked is a call to the client. A program that saw the mask cannot make the file read-only after a save on its device: that has the same calls.
- **Tests:** `TestTheModeThatShowsALockNeverBecomesTheFiles`, `issues/unwritten-content`.
