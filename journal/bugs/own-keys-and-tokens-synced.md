# Vouch's own keys and tokens synced

- **Who found it:** a tester, a model, who ran `add-admin` and `device add >token.txt` inside a folder.
- **How it showed:** every member got an administrator's key and a token, and both worked.
- **Cause:** likely secrets were known only by their names.
- **Fix:** the check of a save's format also searches what was written for a token, or for a key with a certificate of a Vouch authority. Such a save is held, like one that lacks its format's end, and judged afresh at its next edit. A file that was accepted with one goes on syncing, until it gains another. An ignored one carries the reason, and is held by the rename that lets it out. The console's passwords have no form, and go by their names.
- **Rejected:** every private key in PEM, which repositories keep for their tests. And the Shared rule, which covers neither an edit of a file that syncs nor a temporary file that is renamed.
- **Left:** a secret that is compressed, past the first 128 KiB of a file that is not text, or over 8 MiB from both ends of what was written: a close waits for the search. One in an ignored file from before the upgrade or a lost index. An accepted file that is saved by rename is held each time.
- **Tests:** `TestVouchsOwnKeysAndTokensStayOnTheirDevice`, `TestATokenStaysWhereverItIsInAText`, `TestATokenThatIsRenamedFromAnIgnoredNameStays`, `TestAFileWithATokenSyncsOnceThatIsGoneOrAccepted`.
