# Brief lock makes a file read only for everyone

- **Case:** A program opens a file while a colleague has its lock, and saves after the lock has ended. The mode that only showed the lock syncs, for good.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `attrOf` (device/files/nodes.go) hides the write bits, and the program copies that mode to its new file.
- **Fix:** A save whose mode is just the masked one keeps the file's own, and so does a `chmod` to it by a program that opened the file while it was masked.
- **Cost:** `install -m 444` over such a file leaves it writable. The last 16,384 masked files are remembered, until the client restarts.
- **Test:** `TestTheModeThatShowsALockNeverBecomesTheFiles`.
