# A wipe never ended after an unsent deletion

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a revoked laptop saved a file and deleted it. Its report said for good that synced bytes were in use.
- **Cause:** the queued save's bytes belonged to no entry, and so counted as left over.
- **Fix:** queued saves are left out of that count, and named as kept.
- **Tests:** `TestAWipeEndsThoughAnUnsentSaveWasDeleted`, `wipe-never-ends-after-an-unsent-deletion`.
