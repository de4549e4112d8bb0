# A lost save kept its name past a marker

- **Who found it:** the fleet's checker, at the peak, on the one full device of the busiest folder: once with `290fff5c`, and 48 times in one later run. The day's run had it too.
- **How it showed:** the device had read in the log that its save had become a conflict copy. The name still led to that save, for up to 0.2 s in the two cases that we traced, while the winner's later saves of other files showed.
- **Cause:** a save that has lost keeps its name for up to `timings.LostRace`, in case its program is not finished. Later arrivals do not wait for that. The test shows this; that it is the fleet's only cause is inferred.
- **Open.** The promise assumes that a device has no change of its own to a file. The checker takes that to end once the device has read its change in the log, and we left it so. Either the folder's later arrivals wait, for up to 2 s, or the name goes to the winner at once for all programs but the saver.
- **Test:** `TestAMarkerDoesNotShowBesideASaveThatIsKnownToHaveLost` is marked.
