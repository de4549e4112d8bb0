# Crash fails a reader after a colleagues touch

- **Case:** A colleague touches a file that a program has open to read. After a crash of the client that reader gets EIO, though the bytes never changed.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Revive` (device/tether/ledger/revive_linux.go) compares a stamp that holds the ctime. The ledger hears of a new one only at a `stat`, an open or an orderly stop.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/client-restarts/crash-fails-a-reader-after-a-colleagues-touch`.
