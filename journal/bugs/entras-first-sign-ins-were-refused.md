# Entra's first sign-ins were refused

- **Who found it:** a tester, a model, with a mock. The service itself has not been tried.
- **Cause:** a first sign-in needs the user's id as its subject, or a verified address. Entra's subject is not its id in SCIM, and it sends no `email_verified`.
- **Fix:** a token with `tid` and `oid`, and no other provider in `idp`, is of an account that its tenant's administrators named. So its `preferred_username` counts as a verified address. Its `email` counts only with `--user-claim email`.
- **Tried and undone:** trusting a named `email` from any provider that omits the flag. That skipped asking the provider's other endpoint, which may say that it is unverified.
- **Test:** `TestEntrasOwnAccountsSignInByTheNamesThatItGaveThem`.
