# A purge left what had stepped aside

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a database that was kept as `(still open)`, and a queued edit under a provisional conflict name, outlasted the purge of their file. The next save of either published the purged bytes.
- **Cause:** each has an entry of its own, and the purge went by the file's id.
- **Fix:** such an entry knows the file that it came from, and goes with it, unless the servers have it as a file of its own. A new file that only lost its name to the purged one stays. Each purge costs a skim of the folder's index.
- **Tests:** `TestAPurgeTakesADatabaseThatWasStillOpen`, `TestAPurgeTakesAQueuedEditThatHadLostARaceButNoFileOfItsOwn`.
