# A restore gave a user back to its former account

- **Found by:** A tester (a model), with `restore-gives-a-user-back-to-its-former-account.py`. It was a regression.
- **Showed as:** `user disable` and `user enable` had handed a user to another account. After a restore, the former one signed in as that user.
- **Cause:** A restore repeats only the last decision on each matter. That was the enabling, which found nothing to enable, and so did not let go of the account.
- **Fix:** A repeated enabling lets go of an account that is older than itself.
- **Test:** That script.
