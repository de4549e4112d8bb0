# A wipe never came after a rotation

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** the authority was rotated and retired while a lost laptop was off. It then heard that it was revoked, and kept every file.
- **Cause:** a retired authority's certificate could only renew, which a revoked device cannot.
- **Fix:** it may also ask for its order, which goes by its key.
- **Tests:** `wipe-never-comes-after-a-rotation`.
