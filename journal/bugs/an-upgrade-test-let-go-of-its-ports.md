# An upgrade test let go of its ports

- **Found by:** two full test runs of [the refused work](../refused-work.md).
- **How it showed:** a rolling upgrade's test failed at its start with "address already in use".
- **Cause:** the released demo founded the cluster, and its process held the claim on the ports. The test stopped it, and renewed the claim only after waiting for a slot. Meanwhile another cluster could choose them.
- **Fix:** the test's own process chooses the ports, and gives the released program a plan. So the claim never lapses.
- **Rejected:** renewing the claim as soon as the founder has ended. That leaves an instant.
- **Test:** none of its own. Every test of an upgrade starts this way.
