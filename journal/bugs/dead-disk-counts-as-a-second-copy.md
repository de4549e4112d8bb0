# Dead disk counts as a second copy

- **Case:** A commit is acknowledged only once each of its blocks is on two block servers. Three block servers. While block3 is stopped, a file of 12 MiB is saved to block1 and block2. Then block1's disk dies (every read and write gives EIO), and its process goes on. It still answers from its index, so a save that keeps blocks of the file is acknowledged with one disk left in the cluster.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `Inherited` and `Present` (`blockclient/confirm.go`) probe at depth `INDEX`, which `pack.Store.Probe` answers from memory, with no write if no stamp is due. `probe` (`blocks/handlers.go`) ignores `store.Trouble()`.
- **Fix:** No answer counts for a commit until the disk has had a part in it. A probe with stamps, and a store of a block that is already there, check the length of each pack that they rely on, and read one page past the page cache. Where that fails, the copy is read from the medium and judged.
- **Weighed:** Refusing probes while writes fail misses a disk that has had no write since it died, and disowns good copies on a disk that has only become read-only. Reading every kept block makes a small edit cost its whole file.
- **Cost:** One `lstat` for each pack and one read of 4 KiB, in each such call. New content pays neither.
- **Test:** `TestNoCopyCountsThatTheDiskDoesNotBack`, and the script `dead-disk-counts-as-a-second-copy`.
