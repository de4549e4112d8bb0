# An upgrade test let go of its ports

- **How it showed:** in two full runs, a rolling upgrade's test failed at its start with "address already in use".
- **Cause:** the released demo founds the cluster, and its process holds the claim on the ports. The test stopped it, and renewed the claim only after waiting for a slot. Meanwhile another cluster could choose them.
- **Fix:** `testbed.StartFrom` renews the claim as soon as the founder has ended.

## Left

The instant between those two steps is still open.
