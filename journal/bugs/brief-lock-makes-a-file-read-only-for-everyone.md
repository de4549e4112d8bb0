# Brief lock makes a file read only for everyone

- **Case:** A program opens a file while a colleague has its lock, and saves after the lock has ended. The mode that only showed the lock syncs, for good.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `attrOf` (device/files/nodes.go) hides the write bits, and the program copies that mode to its new file.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/unwritten-content/brief-lock-makes-a-file-read-only-for-everyone`.
