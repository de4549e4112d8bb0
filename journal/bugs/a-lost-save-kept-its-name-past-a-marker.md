# A lost save kept its name past a marker

- **Who found it:** the fleet's checker, at the peak, on the one full device of the busiest folder: once with `290fff5c`, and 48 times in one later run. The day's run had it too.
- **How it showed:** the device had read in the log that its save had become a conflict copy. The name still led to that save, for up to 0.2 s in the two cases that we traced, while the winner's later saves of other files showed.
- **Cause:** a save that has lost keeps its name for up to `timings.LostRace`, in case its program is not finished. Later arrivals do not wait for that. The test shows this; that it is the fleet's only cause is inferred.
- **Fix:** an update with a colleague's change to another name waits until such a save has given its name up, and that then keeps it for 100 ms at most (`timings.Yield`). Beside an office program's lock it keeps the full 2 s. In a quiet folder nothing changes. The checker is as it was.
- **Cost:** the device's updates, of all its folders, wait for what is left of those 100 ms. In a busy folder, a stale program's later steps by that name, such as a slow `chmod`, reach the winner.

| Other option | Why not |
|---|---|
| Arrivals wait the full 2 s | 48 such saves in one peak would make the busiest folder late for most of it |
| The name goes at once to all but the saver | Each lookup, rename and deletion by that job would need redirecting, past the kernel's cache |
| Lookups wait | They lock their directory, so the saver's own rename would wait behind them |
| Send the losing save later | The checker would then excuse the device, and the user would see the same |

- **Wrong at first:** a colleague's new file under the same name counted as a marker, which an older test caught. So did revisions that the device had already heard, which made seed 67 of the random editors begin a second conflict copy in 29 runs of 400.
- **Not measured:** the fleet has not been run with it.
- **Tests:** `lost_save_test.go`.
