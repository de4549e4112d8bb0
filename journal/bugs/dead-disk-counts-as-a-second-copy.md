# Dead disk counts as a second copy

- **Case:** A commit is acknowledged only once each of its blocks is on two block servers. Three block servers. While block3 is stopped, a file of 12 MiB is saved to block1 and block2. Then block1's disk dies (every read and write gives EIO), and its process goes on. It still answers from its index, so a save that keeps blocks of the file is acknowledged with one disk left in the cluster.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `Inherited` and `Present` (`blockclient/confirm.go`) probe at depth `INDEX`, which `pack.Store.Probe` answers from memory, with no write if no stamp is due. `probe` (`blocks/handlers.go`) ignores `store.Trouble()`.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/false-second-copies/dead-disk-counts-as-a-second-copy`.
