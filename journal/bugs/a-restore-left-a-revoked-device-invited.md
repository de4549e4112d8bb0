# A restore left a revoked device invited

- **Found by:** A tester (a model), with `restore-forgets-the-revocation-of-a-device-that-enrolled-since.py`.
- **Showed as:** A device that was only invited at the backup was revoked later. After a restore it was `invited`, and a new token for its name had its folders.
- **Cause:** The backup did not know the revoked key, and the log did not tell a revocation from a new token.
- **Fix:** The decision says which it was. A repeated revocation also revokes a device of that name that has not enrolled, if it was invited before the decision.
- **Test:** That script.
