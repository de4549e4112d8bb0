# Retiring an authority copied no decision

- **Found by:** A tester (a model), with `retiring-an-authority-copies-no-decision.py`. It was a regression.
- **Showed as:** `authority retire` revoked a farm token, copied that nowhere, and left `cluster status` failing.
- **Cause:** The command had a list of the changes of trust that can end tokens, and retiring had since become one.
- **Fix:** It is on the list.
- **Test:** That script.
